package org.zinder.zircon.node.client;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Objects;
import org.zinder.zircon.core.file.ChunkCipher;
import org.zinder.zircon.core.file.ContentKind;
import org.zinder.zircon.core.file.EntryPaths;
import org.zinder.zircon.core.file.LinkTarget;

/** Downloads files and directories. Repeating an interrupted download fetches only what is missing. */
public final class Downloader {
    private static final String DEFAULT_NAME = "download";

    private final ZirconClient client;
    private final ProgressListener listener;

    /** {@code resumedBytes} of {@code sizeBytes} came from an earlier, interrupted download. */
    public record Result(Path path, long fileCount, long sizeBytes, long resumedBytes) {}

    public Downloader(ZirconClient client, ProgressListener listener) {
        this.client = client;
        this.listener = listener;
    }

    /** Writes one file to {@code output}, and returns its size. */
    public long download(LinkTarget target, OutputStream output) throws IOException {
        try (ResumingStream stream = new ResumingStream(client, target, 0, ZirconClient.TO_END)) {
            if (stream.getContent().kind() == ContentKind.DIRECTORY) {
                throw new IllegalArgumentException(
                        "the link names a directory, which cannot be written to a stream; append /PATH to select a file");
            }
            copyFile(stream, output);
            return stream.getContent().sizeBytes();
        }
    }

    /**
     * Saves to {@code output}, and replaces a file of that name. If {@code output} is a directory, saves in it under
     * the published name, which never replaces anything, since the publisher chose it.
     */
    public Result download(LinkTarget target, Path output) throws IOException {
        boolean usesPublishedName = Files.isDirectory(output);
        Path parent = usesPublishedName
                ? output
                : Objects.requireNonNull(output.toAbsolutePath().getParent());
        try (StagingDirectory staging = new StagingDirectory(parent, target)) {
            Path partialPath = staging.getContentPath();
            // The last byte is requested again because a range that starts at the end of the file is invalid.
            long offset = Files.isRegularFile(partialPath) ? Math.max(0, Files.size(partialPath) - 1) : 0;
            // A resumed directory needs its listing first, and the node must not read ahead into finished files.
            long length = Files.isDirectory(partialPath) ? ChunkCipher.BLOCK_BYTES : ZirconClient.TO_END;
            try (ResumingStream stream = new ResumingStream(client, target, offset, length)) {
                boolean isDirectory = stream.getContent().kind() == ContentKind.DIRECTORY;
                Path path = usesPublishedName ? LocalFiles.resolveInside(output, getName(target, stream)) : output;
                boolean mayReplace = !usesPublishedName && !isDirectory;
                requireAbsent(path, mayReplace);
                Result result = isDirectory
                        ? saveDirectory(stream, target, partialPath, path)
                        : saveFile(stream, offset, partialPath, path);
                requireAbsent(path, mayReplace);
                staging.moveContentTo(path);
                return result;
            }
        }
    }

    private Result saveFile(ResumingStream stream, long offset, Path partialPath, Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(partialPath, CREATE, WRITE)) {
            copyFile(stream, Channels.newOutputStream(channel.position(offset)));
            channel.force(false);
        }
        return new Result(path, 1, stream.getContent().sizeBytes(), offset);
    }

    private Result saveDirectory(ResumingStream stream, LinkTarget target, Path partialPath, Path path)
            throws IOException {
        DirectoryExtractor extractor = new DirectoryExtractor(stream, EntryPaths.toPrefix(target.path()), partialPath);
        long resumedBytes = extractor.extractMissing(listener);
        return new Result(path, extractor.getFileCount(), extractor.getSizeBytes(), resumedBytes);
    }

    private void copyFile(ResumingStream stream, OutputStream output) throws IOException {
        long sizeBytes = stream.getContent().sizeBytes();
        stream.copyTo(output, sizeBytes, offset -> listener.onProgress(offset, sizeBytes));
    }

    private static String getName(LinkTarget target, ResumingStream stream) {
        String path = target.path();
        String name = path.isEmpty() ? stream.getContent().name() : path.substring(path.lastIndexOf('/') + 1);
        return EntryPaths.isValidSegment(name) ? name : DEFAULT_NAME;
    }

    private static void requireAbsent(Path path, boolean mayReplace) throws IOException {
        if (!mayReplace && Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
            throw new FileAlreadyExistsException(path.toString(), null, "already exists; choose another output path");
        }
    }
}
