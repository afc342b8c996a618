package org.zinder.zircon.core.support;

import java.util.function.LongSupplier;
import org.zinder.zircon.core.host.Scheduler;

/** Limits the rate of an action. It starts full. */
public final class TokenBucket {
    private final LongSupplier nanoClock;
    private double capacity;
    private double tokensPerSecond;
    private double tokens;
    private long refilledAtNanos;

    public TokenBucket(Scheduler scheduler, double capacity, double tokensPerSecond) {
        this(scheduler::getNanoTime, capacity, tokensPerSecond);
    }

    public TokenBucket(LongSupplier nanoClock, double capacity, double tokensPerSecond) {
        this.nanoClock = nanoClock;
        this.capacity = capacity;
        this.tokensPerSecond = tokensPerSecond;
        this.tokens = capacity;
        this.refilledAtNanos = nanoClock.getAsLong();
    }

    public void configure(double newCapacity, double newTokensPerSecond) {
        capacity = newCapacity;
        tokensPerSecond = newTokensPerSecond;
    }

    public double getTokens() {
        long nowNanos = nanoClock.getAsLong();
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

    /** Charges a cost after it was incurred, so the token count may become negative. */
    public void consume(long tokenCount) {
        tokens -= tokenCount;
    }

    /** The time until the token count is no longer negative. */
    public long getDeficitNanos() {
        return (long) Math.ceil(Math.max(0, -getTokens()) * 1e9 / tokensPerSecond);
    }

    public void deposit(double tokenCount) {
        tokens = Math.min(capacity, tokens + tokenCount);
    }
}
