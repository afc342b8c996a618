package org.zinder.zircon.core.client;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Shortens the end of a download. All requests of a document are sent before a busy relay shows, and its tunnel then
 * answers steadily, so no hedge is due. The last requests of such a tunnel are repeated through one that will answer
 * sooner. See journal/client-scheduling.md.
 */
final class WorkStealer {
    /** The time for greedy routing, and the least gain that justifies a duplicate. */
    private static final double OVERHEAD_NANOS = 400e6;

    /** Bounds the load that duplicates add when every relay is busy. */
    private static final int ANSWERS_PER_DUPLICATE = 5;

    private static final double INTERVAL_SMOOTHING = 0.15;

    /** The tunnels that have answered. {@link #stealTasks} removes the closed ones. */
    private final Map<Tunnel, Progress> progressByTunnel = new LinkedHashMap<>(0);

    private long unspentAnswerCount;

    private static final class Progress {
        final Tunnel tunnel;

        /** During {@link #stealTasks}, the tasks that wait only for this tunnel, oldest first. */
        final Deque<Task> backlog = new ArrayDeque<>(0);

        long answeredAtNanos = Long.MIN_VALUE;
        double intervalNanos = TunnelSelector.REQUEST_NANOS;

        Progress(Tunnel tunnel) {
            this.tunnel = tunnel;
        }

        double estimateDrainNanos() {
            return backlog.size() * intervalNanos;
        }

        double estimateNewRequestNanos() {
            return tunnel.getRoundTripNanos() + OVERHEAD_NANOS + tunnel.getAttemptCount() * intervalNanos;
        }
    }

    void recordAnswer(Attempt attempt, long nowNanos) {
        Progress progress = progressByTunnel.computeIfAbsent(attempt.tunnel, Progress::new);
        // Time in which no answer could have arrived says nothing about the tunnel's rate.
        long sinceNanos = Math.max(progress.answeredAtNanos, attempt.sentAtNanos + attempt.tunnel.getRoundTripNanos());
        progress.intervalNanos += INTERVAL_SMOOTHING * (Math.max(0, nowNanos - sinceNanos) - progress.intervalNanos);
        progress.answeredAtNanos = nowNanos;
        unspentAnswerCount++;
    }

    /** {@code tasks} are in the order of their start. */
    void stealTasks(Collection<Task> tasks, BiConsumer<Task, Tunnel> sender) {
        progressByTunnel.keySet().removeIf(tunnel -> tunnel.getHealth() == Tunnel.Health.CLOSED);
        for (Task task : tasks) {
            Progress progress = progressByTunnel.get(task.findStealableTunnel());
            if (progress != null) {
                progress.backlog.addLast(task);
            }
        }
        while (unspentAnswerCount >= ANSWERS_PER_DUPLICATE && stealTask(sender)) {
            unspentAnswerCount -= ANSWERS_PER_DUPLICATE;
        }
        progressByTunnel.values().forEach(progress -> progress.backlog.clear());
    }

    private boolean stealTask(BiConsumer<Task, Tunnel> sender) {
        Progress slowest = null;
        Progress fastest = null;
        for (Progress progress : progressByTunnel.values()) {
            if (slowest == null || progress.estimateDrainNanos() > slowest.estimateDrainNanos()) {
                slowest = progress;
            }
            if (progress.tunnel.getHealth() == Tunnel.Health.RESPONSIVE
                    && progress.tunnel.fetchWindow.hasRoom()
                    && (fastest == null || progress.estimateNewRequestNanos() < fastest.estimateNewRequestNanos())) {
                fastest = progress;
            }
        }
        if (slowest == null || fastest == null || fastest.estimateNewRequestNanos() >= slowest.estimateDrainNanos()) {
            return false;
        }
        sender.accept(slowest.backlog.removeLast(), fastest.tunnel);
        return true;
    }
}
