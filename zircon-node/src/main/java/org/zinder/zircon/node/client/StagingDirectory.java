package org.zinder.zircon.node.client;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.zinder.zircon.core.file.LinkTarget;
import org.zinder.zircon.node.identity.PrivateFiles;

/**
 * Holds a download beside its destination until it is complete. The sizes of the files in it are the only resume state,
 * so killing the process cannot leave that state inconsistent.
 */
final class StagingDirectory implements AutoCloseable {
    private final Path path;
    private final FileChannel lockChannel;

    StagingDirectory(Path parent, LinkTarget target) throws IOException {
        if (!Files.isDirectory(parent)) {
            throw new NoSuchFileException(parent.toString(), null, "no such directory");
        }
        path = parent.resolve(
                ".zircon-" + LocalFiles.computeHashName(target.link().getId(), target.path()) + ".part");
        PrivateFiles.createDirectories(path);
        lockChannel = PrivateFiles.openForWriting(path.resolve("lock"));
        if (!tryLock()) {
            lockChannel.close();
            throw new IOException("another download of this link into " + parent + " is running");
        }
    }

    /** Where the file or directory is assembled. */
    Path getContentPath() {
        return path.resolve("content");
    }

    void moveContentTo(Path destination) throws IOException {
        Files.move(getContentPath(), destination, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Keeps the directory only if it holds something to resume. */
    @Override
    public void close() throws IOException {
        try (lockChannel) {
            if (!Files.exists(getContentPath())) {
                Files.delete(path.resolve("lock"));
                Files.delete(path);
            }
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return lockChannel.tryLock() != null;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return false;
        }
    }
}
