package org.zinder.zircon.node.config;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Repeats failed writes of small files every second, so that an unwritable disk does not stop a node that has chunks. */
final class WriteRetrier implements AutoCloseable {
    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    private boolean closed;

    interface Write {
        void run() throws IOException;
    }

    /** Makes the first attempt at once, and logs {@code warning} if it fails. */
    void submitWrite(Write write, String warning) {
        try {
            runUnlessClosed(write);
        } catch (IOException exception) {
            LoggerFactory.getLogger(WriteRetrier.class).warn("{}: {}", warning, exception.toString());
            scheduleRetry(write);
        }
    }

    /** Waits for a running attempt. None follows. */
    @Override
    public synchronized void close() {
        closed = true;
    }

    private void scheduleRetry(Write write) {
        RETRY_EXECUTOR.execute(() -> {
            try {
                runUnlessClosed(write);
            } catch (IOException _) {
                scheduleRetry(write);
            }
        });
    }

    private synchronized void runUnlessClosed(Write write) throws IOException {
        if (!closed) {
            write.run();
        }
    }
}
