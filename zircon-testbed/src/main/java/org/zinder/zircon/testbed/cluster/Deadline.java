package org.zinder.zircon.testbed.cluster;

import java.io.IOException;
import java.time.Duration;

/** A point in monotonic time up to which conditions are polled. */
public record Deadline(long nanoTime) {
    private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(500);

    /** A condition that may block while it is evaluated. */
    public interface Condition {
        boolean isMet() throws IOException, InterruptedException;
    }

    public static Deadline createAfter(Duration timeout) {
        return new Deadline(System.nanoTime() + timeout.toNanos());
    }

    /** Evaluates {@code condition} at least once, and returns whether it was met before this deadline. */
    public boolean waitUntil(Condition condition) throws IOException, InterruptedException {
        long intervalMillis = MIN_POLL_INTERVAL.toMillis();
        while (!condition.isMet()) {
            if (System.nanoTime() - nanoTime >= 0) {
                return false;
            }
            Thread.sleep(intervalMillis);
            intervalMillis = Math.min(2 * intervalMillis, MAX_POLL_INTERVAL.toMillis());
        }
        return true;
    }
}
