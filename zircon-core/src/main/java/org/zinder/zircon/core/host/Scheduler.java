package org.zinder.zircon.core.host;

import java.time.Duration;

/** Monotonic time and timers. */
public interface Scheduler {
    /** Nanoseconds since an origin at or before the start of the node. Never negative. */
    long getNanoTime();

    Cancellable schedule(long delayNanos, Runnable task);

    default Cancellable schedule(Duration delay, Runnable task) {
        return schedule(delay.toNanos(), task);
    }
}
