package org.zinder.zircon.core.support;

import java.time.Duration;
import org.zinder.zircon.core.host.Scheduler;

/** Counts recent events. At a constant rate, the count converges to the events of one {@code timeConstant}. */
public final class DecayingCounter {
    private final Scheduler scheduler;
    private final double timeConstantNanos;
    private double count;
    private long updatedAtNanos;

    public DecayingCounter(Scheduler scheduler, Duration timeConstant) {
        this.scheduler = scheduler;
        this.timeConstantNanos = (double) timeConstant.toNanos();
        this.updatedAtNanos = scheduler.getNanoTime();
    }

    public double getCount() {
        return count == 0 ? 0 : count * StrictMath.exp((updatedAtNanos - scheduler.getNanoTime()) / timeConstantNanos);
    }

    public void increment() {
        count = getCount() + 1;
        updatedAtNanos = scheduler.getNanoTime();
    }

    public void reset() {
        count = 0;
    }
}
