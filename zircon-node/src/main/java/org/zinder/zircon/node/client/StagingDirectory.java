package org.zinder.zircon.node.client;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.zinder.zircon.core.file.LinkTarget;
import org.zinder.zircon.node.files.FileErrors;
import org.zinder.zircon.node.identity.PrivateFiles;

/** Holds a download and its checksums beside the destination until it is complete. */
final class StagingDirectory implements AutoCloseable {
    private static final Pattern NAME = Pattern.compile("zircon-\\p{XDigit}{24}\\.part");
    private static final String LOG_NAME = "checksums";
    private static final int MAX_DELETE_ATTEMPTS = 20;
    private static final Duration DELETE_RETRY_DELAY = Duration.ofMillis(50);

    private final Path parent;
    private final Path path;
    private final FileChannel logChannel;
    private final ChecksumLog checksumLog;

    StagingDirectory(Path parent, LinkTarget target) throws IOException {
        if (!Files.isDirectory(parent)) {
            throw new NoSuchFileException(parent.toString(), null, "no such directory");
        }
        if (!Files.isWritable(parent)) {
            throw new AccessDeniedException(parent.toString(), null, "the directory is not writable");
        }
        this.parent = parent;
        path = getPath(parent, target);
        if (!Files.isDirectory(path, NOFOLLOW_LINKS)) {
            Files.deleteIfExists(path);
            PrivateFiles.createDirectories(path);
        }
        Path logPath = path.resolve(LOG_NAME);
        if (Files.isDirectory(logPath)) {
            LocalFiles.deleteRecursively(logPath);
        }
        logChannel = FileChannel.open(logPath, CREATE, READ, WRITE, NOFOLLOW_LINKS);
        if (!FileErrors.callWithPath(logPath, this::tryLock)) {
            logChannel.close();
            throw new IOException("another download of this link into " + parent + " is running");
        }
        checksumLog = new ChecksumLog(logPath, logChannel, String.valueOf(path.getFileName()));
    }

    static Path getPath(Path parent, LinkTarget target) {
        return parent.resolve(
                "zircon-" + LocalFiles.computeHashName(target.link().getId(), target.path()) + ".part");
    }

    static boolean isStagingName(String name) {
        return NAME.matcher(name).matches();
    }

    /** Where the file or directory is assembled. */
    Path getContentPath() {
        return path.resolve("content");
    }

    ChecksumLog getChecksumLog() {
        return checksumLog;
    }

    /** Truncates a file of the content to {@code keptBytes}, and logs the checksums of what is appended to it. */
    OutputStream openFile(Path file, long keptBytes) throws IOException {
        FileChannel channel = FileChannel.open(file, WRITE, NOFOLLOW_LINKS);
        try {
            FileErrors.runWithPath(file, () -> channel.truncate(keptBytes).position(keptBytes));
        } catch (IOException e) {
            channel.close();
            throw e;
        }
        return checksumLog.wrapOutput(FileErrors.wrapOutput(file, Channels.newOutputStream(channel)));
    }

    /** Whether the destination's file system can hold a file of this name. */
    boolean supportsName(String name) throws IOException {
        try {
            probeName(name);
            return true;
        } catch (IOException refusal) {
            // Throws if the cause is not the name but, for example, a full disk.
            probeName("probe");
            return false;
        }
    }

    private void probeName(String name) throws IOException {
        Path probe = LocalFiles.resolveChild(path, name);
        if (!Files.exists(probe, NOFOLLOW_LINKS)) {
            Files.delete(Files.createDirectory(probe));
        }
    }

    void syncContent() throws IOException {
        checksumLog.finishBlock();
        try {
            LocalFiles.syncRecursively(getContentPath());
        } catch (IOException e) {
            // Linux keeps pages that it failed to write in its cache, where a resumed download would verify them.
            checksumLog.clear();
            throw e;
        }
    }

    /** Follows {@link #syncContent}, so that after a power loss {@code destination} is either unchanged or complete. */
    void moveContentTo(Path destination) throws IOException {
        Files.move(getContentPath(), destination, StandardCopyOption.ATOMIC_MOVE);
        PrivateFiles.syncDirectory(parent);
    }

    /** Keeps the directory only if it holds something to resume. */
    @Override
    public void close() throws IOException {
        try (logChannel) {
            if (Files.exists(getContentPath())) {
                checksumLog.finishBlock();
                return;
            }
        }
        for (int attemptCount = 1; !tryDelete() && attemptCount < MAX_DELETE_ATTEMPTS; attemptCount++) {
            LockSupport.parkNanos(DELETE_RETRY_DELAY.toNanos());
        }
    }

    /** FUSE and NFS keep a deleted file under another name until they have processed its closing. */
    private boolean tryDelete() {
        try {
            LocalFiles.deleteRecursively(path);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return logChannel.tryLock() != null;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return false;
        }
    }
}
