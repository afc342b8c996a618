package org.zinder.zircon.core.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.StampedChunk;
import org.zinder.zircon.core.support.Alarm;

/** Queues the tasks of one file, and hands them to tunnels as those have room. */
final class Session implements ChunkSession {
    /** The promised 5 s, less the time that the answer needs to reach an HTTP client. */
    private static final Duration INTERACTIVE_TIMEOUT = Duration.ofMillis(4_600);

    /** Queued tasks fail when no tunnel has taken one for this long. */
    private static final Duration DISPATCH_TIMEOUT = Duration.ofSeconds(15);

    /** Counts need no window, but an exit refuses requests past its limit. */
    private static final int MAX_OPEN_COUNTS_PER_TUNNEL = 64;

    private final Client client;
    private final Host host;
    private final boolean shared;
    private final Set<Task> tasks = new LinkedHashSet<>(4);

    /** Interactive tasks, retries and confirmations. One that finds no tunnel does not block the others. */
    private final Deque<Task> urgentQueue = new ArrayDeque<>(2);

    private final Deque<Task> bulkQueue = new ArrayDeque<>(0);
    private final WorkStealer workStealer = new WorkStealer();
    private final Alarm stallAlarm;
    private long progressAtNanos;

    /** A {@code shared} session serves unrelated chunks and claims no tunnel. */
    Session(Client client, Host host, boolean shared) {
        this.client = client;
        this.host = host;
        this.shared = shared;
        this.stallAlarm = new Alarm(host.scheduler(), this::checkProgress);
    }

    @Override
    public Cancellable fetch(ChunkKey key, Urgency urgency, Consumer<FetchResult> callback) {
        if (shared && !client.getPool().hasEverBuiltTunnel()) {
            // A process that is still starting is too slow to keep a deadline, so it does not wait for one.
            return host.scheduler().schedule(0, () -> callback.accept(FetchResult.RETRY_LATER));
        }
        long deadlineNanos = urgency == Urgency.BULK
                ? Long.MAX_VALUE
                : host.scheduler().getNanoTime() + INTERACTIVE_TIMEOUT.toNanos();
        ConfirmedFetch fetch = new ConfirmedFetch(this, key, deadlineNanos, callback);
        fetch.start();
        return fetch;
    }

    @Override
    public Cancellable insert(Chunk chunk, Consumer<InsertResult> callback) {
        StampedChunk stampedChunk = new StampedChunk(chunk, host.cryptography().createStamp(chunk.getKey()));
        ConfirmedInsert insert = new ConfirmedInsert(this, stampedChunk, client.getReplicaCount(), callback);
        insert.startRound(getRoutableColors());
        return insert;
    }

    @Override
    public Cancellable countReplicas(ChunkKey key, Consumer<OptionalInt> callback) {
        ConfirmedCount count = new ConfirmedCount(this, key, callback);
        count.start();
        return count;
    }

    @Override
    public void close() {
        if (!shared) {
            List.copyOf(tasks).forEach(Task::cancel);
            stallAlarm.cancel();
            client.getPool().releaseTunnels(this);
        }
    }

    /** The colors that may see this node's keys. */
    ColorSet getRoutableColors() {
        return client.getRoutableColors();
    }

    /** The exit color of a random usable tunnel. */
    Color drawExitColor() {
        List<Color> exitColors = client.getPool().getTunnels().stream()
                .filter(Tunnel::isUsable)
                .map(Tunnel::getExitColor)
                .toList();
        List<Color> colors = exitColors.isEmpty() ? getRoutableColors().toList() : exitColors;
        return colors.get(host.random().nextInt(colors.size()));
    }

    Task startTask(Task.Plan plan, BiConsumer<Answer, ColorSet> callback) {
        Task task = new Task(this, host, plan, callback);
        tasks.add(task);
        task.start();
        return task;
    }

    void onAnswered(Attempt attempt) {
        if (shared || !attempt.isBulkFetch()) {
            return;
        }
        workStealer.recordAnswer(attempt, host.scheduler().getNanoTime());
        // Behind a full downlink, a duplicate delays the original.
        if (!hasQueuedTasks() && attempt.tunnel.downlink.estimateDrainNanos() == 0) {
            workStealer.stealTasks(tasks, this::sendDuplicate);
        }
    }

    void onTaskFinished(Task task) {
        tasks.remove(task);
    }

    void enqueue(Task task) {
        if (!hasQueuedTasks()) {
            progressAtNanos = host.scheduler().getNanoTime();
        }
        boolean urgent = !task.isBulk() || task.getAttemptCount() > 0 || task.isConfirmation();
        (urgent ? urgentQueue : bulkQueue).addLast(task);
        client.onTaskQueued(this);
    }

    boolean hasQueuedTasks() {
        return !urgentQueue.isEmpty() || !bulkQueue.isEmpty();
    }

    void dispatchUrgentTasks() {
        for (int remaining = urgentQueue.size(); remaining > 0; remaining--) {
            Task task = urgentQueue.removeFirst();
            if (!task.isFinished() && !trySend(task)) {
                urgentQueue.addLast(task);
            }
        }
    }

    /** Returns whether a task left the queue. */
    boolean dispatchBulkTask() {
        if (bulkQueue.peekFirst() instanceof Task task && (task.isFinished() || trySend(task))) {
            bulkQueue.removeFirst();
            return true;
        }
        return false;
    }

    void watchProgress() {
        stallAlarm.runWithin(
                progressAtNanos + DISPATCH_TIMEOUT.toNanos() - host.scheduler().getNanoTime());
    }

    private boolean trySend(Task task) {
        Tunnel tunnel = TunnelSelector.selectTunnel(client.getPool().getTunnels(), this, task);
        if (tunnel == null
                || (task.getOperation() instanceof Operation.CountReplicas count
                        && !count.polledColors().equals(ColorSet.ALL)
                        && tunnel.getAttemptCount() >= MAX_OPEN_COUNTS_PER_TUNNEL)) {
            return false;
        }
        if (!shared && tunnel.owner == null) {
            tunnel.owner = this;
            client.getPool().maintainSoon();
        }
        progressAtNanos = host.scheduler().getNanoTime();
        client.countAttempt(task.getAttemptCount() > 0);
        task.sendThrough(tunnel);
        return true;
    }

    private void sendDuplicate(Task task, Tunnel tunnel) {
        client.countAttempt(true);
        task.sendThrough(tunnel);
    }

    private void checkProgress() {
        if (host.scheduler().getNanoTime() - progressAtNanos >= DISPATCH_TIMEOUT.toNanos()) {
            List<Task> stalled = Stream.concat(urgentQueue.stream(), bulkQueue.stream())
                    .filter(Task::isBulk)
                    .toList();
            progressAtNanos = host.scheduler().getNanoTime();
            stalled.forEach(Task::fail);
        }
        client.onTaskQueued(this);
    }
}
