package org.zinder.zircon.testbed.impairment;

import java.util.concurrent.TimeUnit;

/** A link of fixed bandwidth behind a drop-tail queue. */
final class Bottleneck {
    static final long DROPPED = Long.MIN_VALUE;

    private static final long QUEUE_LIMIT_NANOS = NodeConditions.QUEUE_LIMIT.toNanos();

    private final long bytesPerSecond;
    private long idleNanos = Long.MIN_VALUE;

    Bottleneck(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Returns the time at which the packet has been transmitted, or {@link #DROPPED}. Calls come in time order. */
    long enqueue(int sizeBytes, long nowNanos) {
        long finishNanos = Math.max(idleNanos, nowNanos) + TimeUnit.SECONDS.toNanos(sizeBytes) / bytesPerSecond;
        if (finishNanos - nowNanos > QUEUE_LIMIT_NANOS) {
            return DROPPED;
        }
        idleNanos = finishNanos;
        return finishNanos;
    }
}
