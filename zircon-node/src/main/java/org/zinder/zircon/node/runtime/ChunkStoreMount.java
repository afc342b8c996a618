package org.zinder.zircon.node.runtime;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits for a disk that is mounted after the node's start. A new store on its mount point would end the node's custody. */
final class ChunkStoreMount {
    static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Logger LOG = LoggerFactory.getLogger(ChunkStoreMount.class);

    private ChunkStoreMount() {}

    /** Blocks while {@code directory} exists and is empty, for at most {@code timeout}. */
    static void awaitMount(Path directory, Duration timeout) throws IOException {
        if (!isEmptyDirectory(directory)) {
            return;
        }
        LOG.warn(
                "The chunk store {} is empty; waiting up to {} s for its disk to be mounted",
                directory,
                timeout.toSeconds());
        long startNanos = System.nanoTime();
        try {
            while (isEmptyDirectory(directory) && System.nanoTime() - startNanos < timeout.toNanos()) {
                Thread.sleep(POLL_INTERVAL);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for a mount at " + directory);
        }
    }

    private static boolean isEmptyDirectory(Path directory) {
        return directory.toFile().list() instanceof String[] names && names.length == 0;
    }
}
