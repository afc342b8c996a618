package org.zinder.zircon.core.support;

import org.zinder.zircon.core.host.Scheduler;

/** Limits the rate of an action. It starts full. */
public final class TokenBucket {
    private final Scheduler scheduler;
    private final double capacity;
    private final double tokensPerSecond;
    private double tokens;
    private long refilledAtNanos;

    public TokenBucket(Scheduler scheduler, double capacity, double tokensPerSecond) {
        this.scheduler = scheduler;
        this.capacity = capacity;
        this.tokensPerSecond = tokensPerSecond;
        this.tokens = capacity;
        this.refilledAtNanos = scheduler.getNanoTime();
    }

    public double getTokens() {
        long nowNanos = scheduler.getNanoTime();
        deposit((nowNanos - refilledAtNanos) * 1e-9 * tokensPerSecond);
        refilledAtNanos = nowNanos;
        return tokens;
    }

    public boolean tryAcquire() {
        if (getTokens() < 1) {
            return false;
        }
        tokens--;
        return true;
    }

    public void deposit(double tokenCount) {
        tokens = Math.min(capacity, tokens + tokenCount);
    }
}
