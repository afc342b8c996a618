package org.zinder.zircon.node.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.file.DirectoryEncoder;
import org.zinder.zircon.core.file.EntryPaths;
import org.zinder.zircon.core.file.Metadata;
import org.zinder.zircon.node.transfer.BlockInputStream;

/** A local file or directory to publish. Scanning finds unreadable files and invalid names before anything is sent. */
public final class LocalSource {
    private static final int BUFFER_BYTES = 65_536;

    private record Entry(Path path, String relativePath, long sizeBytes, FileTime modifiedTime, FileTime changeTime) {}

    private final Path root;
    private final Metadata metadata;
    private final List<Entry> entries = new ArrayList<>();
    private final List<Path> skippedPaths = new ArrayList<>();
    private final byte[] listing;

    /** Scans {@code path}. It is published as {@code name}, or under its own name if that is null. */
    public LocalSource(Path path, @Nullable String name) throws IOException {
        root = path.toRealPath();
        Path ownName = path.toAbsolutePath().normalize().getFileName();
        String publishedName = name != null ? name : ownName == null ? "" : ownName.toString();
        if (Files.isDirectory(root)) {
            metadata = Metadata.ofDirectory(publishedName);
            scanDirectory(root, "");
            listing = encodeListing();
        } else {
            metadata = Metadata.ofFile(publishedName);
            addFile(root, publishedName, Files.readAttributes(root, BasicFileAttributes.class));
            listing = new byte[0];
        }
    }

    public Metadata getMetadata() {
        return metadata;
    }

    /** Symbolic links and special files inside the directory. A link could publish a file from outside it. */
    public List<Path> getSkippedPaths() {
        return List.copyOf(skippedPaths);
    }

    public long getFileCount() {
        return entries.stream()
                .filter(entry -> !entry.relativePath().endsWith("/"))
                .count();
    }

    /** The total size of the files. */
    public long getSizeBytes() {
        return entries.stream().mapToLong(Entry::sizeBytes).sum();
    }

    long getContentSizeBytes() {
        return listing.length + getSizeBytes();
    }

    Path getRoot() {
        return root;
    }

    /** The file's bytes, or the directory's packed form. It fails if a file has changed since the scan. */
    InputStream openContent() {
        return new ContentStream();
    }

    private void scanDirectory(Path directory, String prefix) throws IOException {
        int previousCount = entries.size();
        try (DirectoryStream<Path> children = Files.newDirectoryStream(directory)) {
            for (Path child : children) {
                String relativePath = prefix + child.getFileName();
                if (!EntryPaths.isValid(relativePath + "/")) {
                    throw new IllegalArgumentException(child + ": " + EntryPaths.RULES);
                }
                if (!hasDecodableName(child)) {
                    throw new IllegalArgumentException(
                            child + ": the name is not valid in the locale's encoding; both must be UTF-8");
                }
                BasicFileAttributes attributes =
                        Files.readAttributes(child, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
                if (attributes.isDirectory()) {
                    scanDirectory(child, relativePath + "/");
                } else if (attributes.isRegularFile()) {
                    addFile(child, relativePath, attributes);
                } else {
                    skippedPaths.add(child);
                }
            }
        }
        if (entries.size() == previousCount && !prefix.isEmpty()) {
            entries.add(new Entry(directory, prefix, 0, FileTime.fromMillis(0), FileTime.fromMillis(0)));
        }
    }

    /** Java decodes each invalid byte of a name as U+FFFD, and a published name cannot be corrected. */
    private static boolean hasDecodableName(Path path) {
        String name = String.valueOf(path.getFileName());
        try {
            return !name.contains("\uFFFD") || path.resolveSibling(name).equals(path);
        } catch (InvalidPathException unencodable) {
            return false;
        }
    }

    private void addFile(Path path, String relativePath, BasicFileAttributes attributes) throws IOException {
        if (!Files.isReadable(path)) {
            throw new AccessDeniedException(path.toString());
        }
        entries.add(
                new Entry(path, relativePath, attributes.size(), attributes.lastModifiedTime(), readChangeTime(path)));
    }

    /** A program can restore a file's modification time, but not its {@code ctime}, which Windows does not expose. */
    private static FileTime readChangeTime(Path path) throws IOException {
        boolean isUnix = path.getFileSystem().supportedFileAttributeViews().contains("unix");
        return (FileTime) Files.getAttribute(path, isUnix ? "unix:ctime" : "lastModifiedTime");
    }

    private byte[] encodeListing() {
        entries.sort(Comparator.comparing(Entry::relativePath, EntryPaths::compare));
        DirectoryEncoder encoder = new DirectoryEncoder();
        entries.forEach(entry -> encoder.addEntry(entry.relativePath(), entry.sizeBytes()));
        return encoder.finish();
    }

    private final class ContentStream extends BlockInputStream {
        private final Iterator<Entry> remainingEntries = entries.stream()
                .filter(entry -> !entry.relativePath().endsWith("/"))
                .iterator();
        private final byte[] buffer = new byte[BUFFER_BYTES];
        private boolean listingSent;
        private @Nullable Entry currentEntry;
        private InputStream currentFile = InputStream.nullInputStream();
        private long currentOffset;

        @Override
        protected @Nullable ByteBuffer readBlock() throws IOException {
            if (!listingSent) {
                listingSent = true;
                return ByteBuffer.wrap(listing);
            }
            if (currentEntry == null) {
                if (!remainingEntries.hasNext()) {
                    return null;
                }
                currentEntry = remainingEntries.next();
                // Opening a pipe that has replaced the file would block.
                requireUnchanged(currentEntry, currentEntry.sizeBytes());
                currentFile = Files.newInputStream(currentEntry.path(), LinkOption.NOFOLLOW_LINKS);
                currentOffset = 0;
            }
            int count = currentFile.readNBytes(buffer, 0, buffer.length);
            currentOffset += count;
            if (count < buffer.length || currentOffset > currentEntry.sizeBytes()) {
                finishFile(currentEntry);
            }
            return ByteBuffer.wrap(buffer, 0, count);
        }

        @Override
        public void close() throws IOException {
            currentFile.close();
        }

        private void finishFile(Entry entry) throws IOException {
            currentFile.close();
            currentEntry = null;
            requireUnchanged(entry, currentOffset);
        }

        private static void requireUnchanged(Entry entry, long sizeBytes) throws IOException {
            if (sizeBytes != entry.sizeBytes()
                    || !Files.getLastModifiedTime(entry.path()).equals(entry.modifiedTime())
                    || !readChangeTime(entry.path()).equals(entry.changeTime())) {
                throw new IOException(entry.path() + ": changed during the upload");
            }
        }
    }
}
