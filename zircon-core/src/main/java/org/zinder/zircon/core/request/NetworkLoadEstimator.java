package org.zinder.zircon.core.request;

import java.time.Duration;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.support.Counters;

/** Infers the load of the whole network from the fetches that this node's store answers, since keys spread evenly over the ring. */
final class NetworkLoadEstimator {
    private static final long MIN_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

    /** About ten times the peak load that the network is designed for. */
    private static final double MIN_BUSY_HITS_PER_SECOND = 1;

    private final Scheduler scheduler;
    private final Counters counters;
    private long periodStartNanos;
    private long periodStartCount;
    private boolean busy;

    NetworkLoadEstimator(Scheduler scheduler, Counters counters) {
        this.scheduler = scheduler;
        this.counters = counters;
        this.periodStartNanos = scheduler.getNanoTime();
    }

    /** Ends the current period if it is long enough. */
    void updateEstimate() {
        long elapsedNanos = scheduler.getNanoTime() - periodStartNanos;
        if (elapsedNanos >= MIN_PERIOD_NANOS) {
            long hitCount = counters.getCount(Counters.Event.STORE_HITS) - periodStartCount;
            busy = hitCount * 1e9 / elapsedNanos > MIN_BUSY_HITS_PER_SECOND;
            periodStartNanos += elapsedNanos;
            periodStartCount += hitCount;
        }
    }

    /** Always false for a node off the ring, which stores nothing. */
    boolean isBusy() {
        return busy;
    }
}
