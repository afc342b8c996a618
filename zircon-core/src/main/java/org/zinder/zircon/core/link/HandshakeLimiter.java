package org.zinder.zircon.core.link;

import org.zinder.zircon.core.host.Transport;

/**
 * Spaces the inbound handshakes of an overloaded host in proportion to its lag. Idle peers do not see that lag, so
 * without this their dials would take the processor from the fetches. A dialer retransmits its dropped first datagram.
 */
public final class HandshakeLimiter {
    /** One handshake a second at a lag of 100 ms. */
    private static final int INTERVAL_PER_EXCESS_LAG = 20;

    private long admittedAtNanos;

    public HandshakeLimiter(long nowNanos) {
        this.admittedAtNanos = nowNanos;
    }

    public boolean tryAdmit(long nowNanos, long lagNanos) {
        if (nowNanos - admittedAtNanos < INTERVAL_PER_EXCESS_LAG * (lagNanos - Transport.OVERLOAD_LAG.toNanos())) {
            return false;
        }
        admittedAtNanos = nowNanos;
        return true;
    }
}
