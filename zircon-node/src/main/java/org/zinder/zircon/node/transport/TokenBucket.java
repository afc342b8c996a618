package org.zinder.zircon.node.transport;

/** A token bucket whose balance may go negative, so that a cost can be charged after it was incurred. */
final class TokenBucket {
    private static final double NANOS_PER_SECOND = 1e9;

    private double tokensPerNano;
    private double capacity;
    private double balance;
    private long refillNanos;

    TokenBucket(double tokensPerSecond, double capacity, long nowNanos) {
        configure(tokensPerSecond, capacity);
        this.balance = capacity;
        this.refillNanos = nowNanos;
    }

    void configure(double tokensPerSecond, double newCapacity) {
        tokensPerNano = tokensPerSecond / NANOS_PER_SECOND;
        capacity = newCapacity;
    }

    void consume(long tokenCount) {
        balance -= tokenCount;
    }

    double getBalance(long nowNanos) {
        balance = Math.min(capacity, balance + (nowNanos - refillNanos) * tokensPerNano);
        refillNanos = nowNanos;
        return balance;
    }

    long getNanosUntilBalance(double targetBalance, long nowNanos) {
        return (long) Math.ceil(Math.max(0, targetBalance - getBalance(nowNanos)) / tokensPerNano);
    }
}
