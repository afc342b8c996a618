package org.zinder.zircon.core.link;

import java.time.Duration;

/**
 * Spaces the inbound handshakes of a lagging host in proportion to its lag. Idle peers do not see that lag, so without
 * this their dials would take the processor from the fetches. A dialer retransmits its dropped first datagram.
 */
public final class HandshakeLimiter {
    /** Handshakes are the costliest work that can wait, so they yield before the host counts as overloaded. */
    static final Duration MIN_LAG = Duration.ofMillis(20);

    private static final int INTERVAL_PER_EXCESS_LAG = 60;
    private static final Duration MAX_INTERVAL = Duration.ofSeconds(5);

    /** A starting process lags on an idle host too, and its join needs inbound links. */
    private static final Duration START_UP_DURATION = Duration.ofMinutes(1);

    private final long startedAtNanos;
    private long admittedAtNanos;

    public HandshakeLimiter(long nowNanos) {
        this.startedAtNanos = nowNanos;
        this.admittedAtNanos = nowNanos;
    }

    public boolean tryAdmit(long nowNanos, long lagNanos) {
        long intervalNanos = Math.min(MAX_INTERVAL.toNanos(), INTERVAL_PER_EXCESS_LAG * (lagNanos - MIN_LAG.toNanos()));
        if (nowNanos - startedAtNanos > START_UP_DURATION.toNanos() && nowNanos - admittedAtNanos < intervalNanos) {
            return false;
        }
        admittedAtNanos = nowNanos;
        return true;
    }
}
