package org.zinder.zircon.core.storage;

import java.time.Duration;
import java.util.function.Consumer;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.link.Neighbor;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.StorageAnswer;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.core.model.StampedChunk;
import org.zinder.zircon.core.placement.NeighborClient;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.NodeSets;
import org.zinder.zircon.core.placement.Placement;
import org.zinder.zircon.core.placement.ReplicaPoll;
import org.zinder.zircon.core.support.Alarm;

/**
 * Stores one chunk on its replica set, and counts the distinct nodes that confirm an fsynced copy ({@code ack-after-k}).
 * The next closest nodes replace any that refuse, fail or lag.
 */
final class InsertCoordinator {
    private static final Duration STORE_TIMEOUT = Duration.ofSeconds(10);
    private static final long DEADLINE_NANOS = Duration.ofSeconds(15).toNanos();
    /** Once most nodes have confirmed, the rest get as long again as that took, and at least this long. */
    private static final long MIN_LAG_TIMEOUT_NANOS = Duration.ofMillis(600).toNanos();

    private final Scheduler scheduler;
    private final NeighborClient client;
    private final NeighborView view;
    private final Placement placement;
    private final StorageQuery.Store query;
    private final Consumer<Answer.ReplicaCount> callback;
    private final Alarm alarm;
    private final long startedAtNanos;
    private long asked;
    private long pending;
    private long lagging;
    private long confirmed;
    private boolean finished;

    /** {@code callback} receives the number of confirmed copies. */
    InsertCoordinator(
            Scheduler scheduler,
            NeighborClient client,
            NeighborView view,
            StampedChunk stampedChunk,
            Consumer<Answer.ReplicaCount> callback) {
        this.scheduler = scheduler;
        this.client = client;
        this.view = view;
        this.placement = view.getPlacement(stampedChunk.getKey().getLocation());
        this.query = new StorageQuery.Store(stampedChunk);
        this.callback = callback;
        this.alarm = new Alarm(scheduler, this::onAlarm);
        this.startedAtNanos = scheduler.getNanoTime();
    }

    void start() {
        alarm.runWithin(DEADLINE_NANOS);
        advance();
    }

    private void advance() {
        if (ReplicaPoll.countByColor(view, confirmed).isSufficient(view.getReplicaCount())) {
            finish();
            return;
        }
        // A suspected node still receives the chunk, or it could deny the key later, but is not waited for.
        long suspected = view.selectNodes(Neighbor::isSuspected);
        long recipients;
        while ((recipients = placement.selectRecipients(confirmed | (pending & ~lagging), asked)) != 0) {
            asked |= recipients;
            pending |= recipients;
            lagging |= recipients & suspected;
            NodeSets.forEach(
                    recipients,
                    index -> client.request(view, index, query, STORE_TIMEOUT, answer -> onAnswer(index, answer)));
        }
        if (pending == 0) {
            finish();
        } else if (2 * Long.bitCount(confirmed) > view.getReplicaCount()) {
            // Measuring against the other nodes keeps a queue on this node's uplink from causing extra copies.
            long elapsedNanos = scheduler.getNanoTime() - startedAtNanos;
            alarm.runWithin(Math.min(Math.max(MIN_LAG_TIMEOUT_NANOS, elapsedNanos), DEADLINE_NANOS - elapsedNanos));
        }
    }

    private void onAnswer(int index, Answer answer) {
        pending &= ~NodeSets.of(index);
        confirmed |= answer instanceof StorageAnswer.Stored ? NodeSets.of(index) : 0;
        if (!finished) {
            advance();
        }
    }

    private void onAlarm() {
        if (scheduler.getNanoTime() - startedAtNanos >= DEADLINE_NANOS) {
            finish();
        } else {
            lagging |= pending;
            advance();
        }
    }

    private void finish() {
        finished = true;
        alarm.cancel();
        callback.accept(ReplicaPoll.countByColor(view, confirmed));
    }
}
