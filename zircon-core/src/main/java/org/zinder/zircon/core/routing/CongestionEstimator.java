package org.zinder.zircon.core.routing;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.model.NodeId;

/**
 * Estimates the congestion that no queue of this node shows, as the share of recent acknowledgements that were delayed. A
 * crashed peer sends none, so it does not count. See {@code journal/overload.md}.
 */
public final class CongestionEstimator {
    /** The interval at full congestion. All nodes together then start fewer fetches than a flash crowd needs. */
    static final Duration MAX_FETCH_INTERVAL = Duration.ofSeconds(4);

    /** Unlike the timeouts, this limit does not grow with the lag or the smoothed round trip, which hides congestion. */
    static final Duration MAX_EXCESS_DELAY = Duration.ofMillis(120);

    /** One pause of this process delays all open requests. Their acknowledgements then give a single sample. */
    static final Duration MIN_SAMPLE_INTERVAL = Duration.ofMillis(40);

    private static final Duration HALF_LIFE = Duration.ofSeconds(20);
    private static final double SAMPLE_WEIGHT = 1.0 / 12;

    /** Random loss delays a few percent, and two delayed samples in a row stay below this share. */
    private static final double TOLERATED_SHARE = 0.18;

    private static final double FULL_CONGESTION_SHARE = 0.45;

    private final Scheduler scheduler;

    /** Each is ignored for a half-life, so one member alone cannot raise the share above the tolerated one. */
    private final Set<NodeId> delayedPeers = new HashSet<>(0);

    private double delayedShare;
    private long sampledAtNanos;

    CongestionEstimator(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.sampledAtNanos = scheduler.getNanoTime();
    }

    /** The time between two bulk fetches that this node starts as an exit, which is 0 without congestion. */
    public long getFetchIntervalNanos() {
        double congestion =
                Math.clamp((getDecayedShare() - TOLERATED_SHARE) / (FULL_CONGESTION_SHARE - TOLERATED_SHARE), 0, 1);
        return (long) (congestion * congestion * MAX_FETCH_INTERVAL.toNanos());
    }

    /** {@code excessDelayNanos} is the time that the acknowledgement took beyond its link's lowest round trip. */
    void recordAcknowledgement(NodeId peer, long excessDelayNanos) {
        if (scheduler.getNanoTime() - sampledAtNanos >= MIN_SAMPLE_INTERVAL.toNanos() && !delayedPeers.contains(peer)) {
            boolean delayed = excessDelayNanos > MAX_EXCESS_DELAY.toNanos();
            delayedShare = (1 - SAMPLE_WEIGHT) * getDecayedShare() + (delayed ? SAMPLE_WEIGHT : 0);
            sampledAtNanos = scheduler.getNanoTime();
            if (delayed) {
                delayedPeers.add(peer);
                scheduler.schedule(HALF_LIFE, () -> delayedPeers.remove(peer));
            }
        }
    }

    private double getDecayedShare() {
        double halfLifeCount = (double) (scheduler.getNanoTime() - sampledAtNanos) / HALF_LIFE.toNanos();
        return delayedShare * StrictMath.pow(0.5, halfLifeCount);
    }
}
