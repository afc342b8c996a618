package org.zinder.zircon.core.client;

import java.util.ArrayDeque;
import java.util.List;
import org.zinder.zircon.core.host.Scheduler;

/**
 * Detects that this node's own downlink is the bottleneck: several tunnels have bulk fetches open, and together they
 * deliver slowly but steadily. A request is then late because it is queued, and sending it again only adds a duplicate.
 */
final class Downlink {
    /** 16 Mbit/s of chunks, which is less than one relay of 20 Mbit/s delivers. */
    private static final int MAX_SLOW_ANSWERS_PER_SECOND = 60;

    /** With fewer, the bottleneck may be a relay, and another tunnel may be faster. */
    private static final int MIN_BUSY_TUNNEL_COUNT = 4;

    /** A fast transfer reaches its rate within this time. */
    private static final long RAMP_UP_NANOS = 1_500_000_000;

    private static final long MAX_DRAIN_NANOS = 5_000_000_000L;
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    private final Scheduler scheduler;
    private final List<Tunnel> tunnels;
    private final ArrayDeque<Long> answerTimesNanos = new ArrayDeque<>(0);
    private long busySinceNanos;

    /** {@code tunnels} is a live view. */
    Downlink(Scheduler scheduler, List<Tunnel> tunnels) {
        this.scheduler = scheduler;
        this.tunnels = tunnels;
    }

    /** Call before a bulk fetch enters its window. */
    void recordRequest() {
        if (tunnels.stream().allMatch(tunnel -> tunnel.fetchWindow.getInFlightCount() == 0)) {
            busySinceNanos = scheduler.getNanoTime();
        }
    }

    /** Call for each result, also of an abandoned request, since it has used the downlink. */
    void recordAnswer() {
        removeOldAnswers();
        if (answerTimesNanos.size() == MAX_SLOW_ANSWERS_PER_SECOND) {
            answerTimesNanos.removeFirst();
        }
        answerTimesNanos.addLast(scheduler.getNanoTime());
    }

    /** The time that the open bulk fetches need at the current rate, or 0 if the downlink is not the bottleneck. */
    long estimateDrainNanos() {
        removeOldAnswers();
        int answersPerSecond = answerTimesNanos.size();
        if (answersPerSecond == 0
                || answersPerSecond == MAX_SLOW_ANSWERS_PER_SECOND
                || scheduler.getNanoTime() - busySinceNanos < RAMP_UP_NANOS) {
            return 0;
        }
        int busyCount = 0;
        int inFlightCount = 0;
        for (Tunnel tunnel : tunnels) {
            busyCount += tunnel.fetchWindow.getInFlightCount() > 0 ? 1 : 0;
            inFlightCount += tunnel.fetchWindow.getInFlightCount();
        }
        return busyCount < MIN_BUSY_TUNNEL_COUNT
                ? 0
                : Math.min(MAX_DRAIN_NANOS, inFlightCount * NANOS_PER_SECOND / answersPerSecond);
    }

    private void removeOldAnswers() {
        long oldestNanos = scheduler.getNanoTime() - NANOS_PER_SECOND;
        while (!answerTimesNanos.isEmpty() && answerTimesNanos.getFirst() < oldestNanos) {
            answerTimesNanos.removeFirst();
        }
    }
}
