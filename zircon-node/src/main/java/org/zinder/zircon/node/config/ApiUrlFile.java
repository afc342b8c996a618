package org.zinder.zircon.node.config;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;
import org.zinder.zircon.node.identity.PrivateFiles;

/**
 * The file that names a running node's API. Between runs it is renamed and not deleted, so that a start on a full file
 * system can overwrite its block instead of allocating one.
 */
final class ApiUrlFile implements Closeable {
    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    private final Path file;
    private final Path inactiveFile;
    private boolean closed;

    ApiUrlFile(Path file) throws IOException {
        this.file = file;
        this.inactiveFile = file.resolveSibling(file.getFileName() + ".inactive");
        deactivateFile();
    }

    /** A failure does not stop the node, whose chunks the network needs. The write is retried until it succeeds. */
    void publishUrl(URI url) {
        try {
            writeUrl(url);
        } catch (IOException exception) {
            LoggerFactory.getLogger(ApiUrlFile.class)
                    .warn(
                            "Local commands cannot find this node until {} can be written: {}",
                            file,
                            exception.toString());
            scheduleRetry(url);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        if (!closed) {
            closed = true;
            deactivateFile();
        }
    }

    private void scheduleRetry(URI url) {
        RETRY_EXECUTOR.execute(() -> {
            try {
                writeUrl(url);
            } catch (IOException _) {
                scheduleRetry(url);
            }
        });
    }

    private synchronized void writeUrl(URI url) throws IOException {
        if (closed) {
            return;
        }
        try (FileChannel channel = PrivateFiles.openForWriting(inactiveFile)) {
            Channels.newOutputStream(channel).write((url + "\n").getBytes(US_ASCII));
            channel.truncate(channel.position());
        }
        Files.move(inactiveFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private void deactivateFile() throws IOException {
        try {
            Files.move(file, inactiveFile, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException _) {
            // The file is absent, or a full file system has no space for another directory entry.
            Files.deleteIfExists(file);
        }
    }
}
