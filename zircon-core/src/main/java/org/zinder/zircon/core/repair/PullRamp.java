package org.zinder.zircon.core.repair;

import java.time.Duration;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.support.DecayingCounter;

/**
 * The slow start of repair. After a mass failure all grace periods end together, so the rate of pulls starts low, and
 * rises with the recent copies. While pulls wait, it doubles in about 25 s.
 */
final class PullRamp {
    private static final double INITIAL_PULLS_PER_SECOND = 0.5;
    private static final double PULLS_PER_SECOND_PER_COPY = 0.045;
    private static final Duration COPY_MEMORY = Duration.ofMinutes(1);

    private final Host host;
    private final DecayingCounter copies;
    private long nextPullAtNanos;

    PullRamp(Host host) {
        this.host = host;
        this.copies = new DecayingCounter(host.scheduler(), COPY_MEMORY);
        this.nextPullAtNanos = host.scheduler().getNanoTime();
    }

    /** The time until the next pull may start, or at most 0. */
    long getDelayNanos() {
        return nextPullAtNanos - host.scheduler().getNanoTime();
    }

    /** A congested downlink restarts the ramp. */
    void recordPull() {
        if (host.transport().getCongestedDownlinkBytesPerSecond().isPresent()) {
            copies.reset();
        }
        double pullsPerSecond = INITIAL_PULLS_PER_SECOND + PULLS_PER_SECOND_PER_COPY * copies.getCount();
        nextPullAtNanos = host.scheduler().getNanoTime() + (long) (1e9 / pullsPerSecond);
    }

    void recordCopy() {
        copies.increment();
    }

    /** A pull that transferred no chunk does not delay the next. */
    void recordEmptyPull() {
        nextPullAtNanos = host.scheduler().getNanoTime();
    }
}
