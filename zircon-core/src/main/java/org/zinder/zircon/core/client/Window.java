package org.zinder.zircon.core.client;

/**
 * Limits the bulk requests in flight on one tunnel. It grows while answers arrive within a target latency and shrinks
 * when they queue, so it follows the slowest link of the tunnel, the reader's downlink included.
 */
final class Window {
    private static final double MIN_SIZE = 1;

    /** A relay buffers at most this many chunks for one tunnel. */
    private static final double MAX_SIZE = 88;

    /** The growth per answer before the first late one, and after it. */
    private static final double INITIAL_INCREASE = 1;

    private static final double INCREASE = 0.4;
    private static final double DECREASE = 0.4;
    private static final double LATENCY_SMOOTHING = 0.25;

    private double size;
    private int inFlightCount;
    private boolean congested;
    private double recentLatencyNanos;

    Window(double initialSize) {
        this.size = initialSize;
    }

    double getSize() {
        return size;
    }

    boolean hasRoom() {
        return inFlightCount < size;
    }

    double getUtilization() {
        return inFlightCount / size;
    }

    int getInFlightCount() {
        return inFlightCount;
    }

    /** The smoothed latency of the latest answers, or 0 if none arrived since the window was last empty. */
    long getRecentLatencyNanos() {
        return (long) recentLatencyNanos;
    }

    void acquire() {
        if (inFlightCount++ == 0) {
            recentLatencyNanos = 0;
        }
    }

    void release() {
        inFlightCount--;
    }

    void recordAnswer(long latencyNanos, long targetNanos) {
        recentLatencyNanos += (recentLatencyNanos == 0 ? 1 : LATENCY_SMOOTHING) * (latencyNanos - recentLatencyNanos);
        if (latencyNanos > targetNanos) {
            recordCongestion();
        } else if (inFlightCount >= size / 2) {
            size = Math.min(MAX_SIZE, size + (congested ? INCREASE : INITIAL_INCREASE));
        }
    }

    void recordCongestion() {
        congested = true;
        size = Math.max(MIN_SIZE, size - DECREASE);
    }
}
