package org.zinder.zircon.core.client;

import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.Transport;
import org.zinder.zircon.core.support.TokenBucket;

/**
 * Limits the confirmations that start before a first answer. For a chunk that exists they fetch two more copies, which
 * must not multiply the load when fetches are slow because of overload.
 */
final class ConfirmationBudget {
    private static final int BURST_COUNT = 16;
    private static final double REFILL_PER_SECOND = 0.5;

    private final Transport transport;
    private final TokenBucket tokens;

    ConfirmationBudget(Host host) {
        this.transport = host.transport();
        this.tokens = new TokenBucket(host.scheduler(), BURST_COUNT, REFILL_PER_SECOND);
    }

    boolean tryAcquire() {
        return !transport.isOverloaded() && tokens.tryAcquire();
    }

    /** The first answer was not-found, so the confirmations were needed. */
    void refund() {
        tokens.deposit(1);
    }
}
