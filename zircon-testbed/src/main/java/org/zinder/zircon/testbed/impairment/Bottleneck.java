package org.zinder.zircon.testbed.impairment;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A link of fixed bandwidth behind a drop-tail queue. */
final class Bottleneck {
    static final long DROPPED = Long.MIN_VALUE;

    private final long bytesPerSecond;
    private final long queueLimitNanos;
    private long idleNanos = Long.MIN_VALUE;

    Bottleneck(long bytesPerSecond, Duration queueLimit) {
        this.queueLimitNanos = queueLimit.toNanos();
        this.bytesPerSecond = bytesPerSecond;
    }

    /** When the transmission of a packet that is enqueued at {@code nowNanos} starts. */
    long getStartNanos(long nowNanos) {
        return Math.max(idleNanos, nowNanos);
    }

    long getTransmissionNanos(int sizeBytes) {
        return TimeUnit.SECONDS.toNanos(sizeBytes) / bytesPerSecond;
    }

    /** Returns the time at which the packet has been transmitted, or {@link #DROPPED}. Calls come in time order. */
    long enqueue(int sizeBytes, long nowNanos) {
        long finishNanos = getStartNanos(nowNanos) + getTransmissionNanos(sizeBytes);
        if (finishNanos - nowNanos > queueLimitNanos) {
            return DROPPED;
        }
        idleNanos = finishNanos;
        return finishNanos;
    }
}
