package org.zinder.zircon.core.repair;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.zinder.zircon.core.message.StorageAnswer.KeyState;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.ReplicaPoll;
import org.zinder.zircon.core.support.Alarm;
import org.zinder.zircon.core.support.Backoff;
import org.zinder.zircon.core.support.Counters;

/**
 * Frees space by deleting copies outside the node's range, each only after k other nodes have confirmed theirs.
 *
 * <p>Only committed copies count, and a copy is not committed from the start of its count to the end of its deletion.
 * So the k copies that the last count of a key found all remain, however evictions interleave ({@code durable}).
 */
final class Evictor {
    private static final double TARGET_FILL_LEVEL = 0.9;
    private static final int BATCH_SIZE = 8;
    /** After this many batches without a deletion the neighbors have not taken over yet, or are full too. */
    private static final int MAX_UNPRODUCTIVE_BATCHES = 8;

    private final RepairContext context;
    private final RemoteCounter remoteCounter;
    private final Runnable spaceListener;
    private final KeySweep sweep;
    private final Alarm retryAlarm;
    private final Backoff retryBackoff;

    /** At most {@link #BATCH_SIZE}. */
    private final Set<ChunkKey> evictingKeys = new HashSet<>(0);

    private int unproductiveBatchCount;
    private boolean active;

    Evictor(RepairContext context, Runnable spaceListener) {
        this.context = context;
        this.remoteCounter = new RemoteCounter(context, /* committedOnly= */ true);
        this.spaceListener = spaceListener;
        this.sweep = new KeySweep(context, BATCH_SIZE, this::evictIfReplicated);
        this.retryAlarm = context.createAlarm(this::runBatch);
        // Neighbors take over within a minute or two, and the disk accepts no chunk until a retry notices.
        this.retryBackoff = new Backoff(
                Duration.ofSeconds(5), Duration.ofSeconds(30), context.host().random());
    }

    /** Evicts until the store is below {@link #TARGET_FILL_LEVEL}. */
    void start() {
        if (!active) {
            active = true;
            retryBackoff.reset();
            runBatch();
        }
    }

    boolean isEvicting(ChunkKey key) {
        return evictingKeys.contains(key);
    }

    private void runBatch() {
        Arc retainedArc = getRetainedArc();
        if (context.getFillLevel() <= TARGET_FILL_LEVEL || retainedArc.isWholeRing()) {
            active = false;
        } else if (!context.views().isAuthoritative()) {
            retryAlarm.runWithin(retryBackoff.nextDelay());
        } else {
            unproductiveBatchCount++;
            sweep.runBatch(retainedArc.getComplement(), this::onBatchFinished);
        }
    }

    private void onBatchFinished(boolean hasMore) {
        if (unproductiveBatchCount == 0 || (hasMore && unproductiveBatchCount < MAX_UNPRODUCTIVE_BATCHES)) {
            runBatch();
        } else {
            unproductiveBatchCount = 0;
            retryAlarm.runWithin(retryBackoff.nextDelay());
        }
    }

    private Arc getRetainedArc() {
        NeighborView view = context.getView();
        return view.toArc(view.getNearExtent().limit(view.getRadius(NeighborView.SELF_INDEX)));
    }

    private void evictIfReplicated(ChunkKey key, Runnable sweepCompletion) {
        evictingKeys.add(key);
        Runnable completion = () -> {
            evictingKeys.remove(key);
            sweepCompletion.run();
        };
        confirmReplicas(key, confirmed -> {
            if (!confirmed
                    || getRetainedArc().contains(key.getLocation())
                    || !context.views().isAuthoritative()) {
                completion.run();
                return;
            }
            context.getStore().delete(key, () -> {
                context.counters().increment(Counters.Event.EVICTED_CHUNKS);
                unproductiveBatchCount = 0;
                retryBackoff.reset();
                spaceListener.run();
                completion.run();
            });
        });
    }

    private void confirmReplicas(ChunkKey key, Consumer<Boolean> callback) {
        NeighborView view = context.getView();
        int quota = view.getColorQuota();
        int otherColorsQuota = view.getReplicaCount() - quota;
        if (!view.isNear(key.getLocation())) {
            remoteCounter.countAllColors(
                    key, (own, others) -> callback.accept(own >= quota && others >= otherColorsQuota));
            return;
        }
        long polled = view.getPlacement(key.getLocation()).getNeighborhood() & view.getOtherNodes();
        ReplicaPoll.start(context.client(), view, polled, key, KeyState.COMMITTED::equals, holders -> {
            if (Long.bitCount(holders) >= view.getReplicaCount()) {
                callback.accept(true);
            } else if (!view.isSmallNetwork() && Long.bitCount(holders & view.getOwnColorNodes()) >= quota) {
                remoteCounter.countOtherColors(key, count -> callback.accept(count >= otherColorsQuota));
            } else {
                callback.accept(false);
            }
        });
    }
}
