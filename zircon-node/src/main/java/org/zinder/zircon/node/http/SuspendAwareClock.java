package org.zinder.zircon.node.http;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.LongSupplier;

/**
 * A monotonic clock that also counts the time for which the computer was suspended. {@link System#nanoTime} stops
 * during a suspension, and the wall clock can be set back, so each reading advances by the larger of their steps.
 */
final class SuspendAwareClock {
    private final LongSupplier monotonicClock;
    private final InstantSource wallClock;
    private long previousMonotonicNanos;
    private Instant previousWallTime;
    private long elapsedNanos;

    SuspendAwareClock(LongSupplier monotonicClock, InstantSource wallClock) {
        this.monotonicClock = monotonicClock;
        this.wallClock = wallClock;
        previousMonotonicNanos = monotonicClock.getAsLong();
        previousWallTime = wallClock.instant();
    }

    synchronized long getNanoTime() {
        long monotonicNanos = monotonicClock.getAsLong();
        Instant wallTime = wallClock.instant();
        long wallStepNanos = Duration.between(previousWallTime, wallTime).toNanos();
        elapsedNanos += Math.max(monotonicNanos - previousMonotonicNanos, wallStepNanos);
        previousMonotonicNanos = monotonicNanos;
        previousWallTime = wallTime;
        return elapsedNanos;
    }
}
