package org.zinder.zircon.core.storage;

import java.time.Duration;
import java.util.function.Consumer;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.link.Neighbor;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.StorageAnswer.KeyState;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.placement.NeighborClient;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.NodeSets;
import org.zinder.zircon.core.placement.Placement;
import org.zinder.zircon.core.placement.ViewTracker;
import org.zinder.zircon.core.support.Alarm;

/**
 * Finds a chunk in its neighborhood, or the evidence that it was never saved. It sends nothing to a node outside the
 * allowed colors ({@code unlinkable}).
 */
final class FetchCoordinator {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(1200);
    private static final int MAX_READ_COUNT = 4;
    private static final long HEDGE_SLACK_NANOS = 60_000_000;
    /** With fewer answers the coordinator itself may be the one that is cut off. */
    private static final double MIN_ANSWERED_SHARE = 2.0 / 3;

    private final NeighborClient client;
    private final ViewTracker views;
    private final NeighborView view;
    private final ChunkKey key;
    private final Consumer<Answer> callback;
    private final Alarm hedgeAlarm;
    private final long polled;
    private final long voters;
    private final long suspected;
    /** Nodes that listed the key or claimed a copy. */
    private long holders;

    private long readNodes;
    private long openReads;
    private long awaitedProbes;
    private long answered;
    private long denying;
    private boolean probing;
    private boolean known;
    private boolean readOverdue;
    private boolean finished;

    FetchCoordinator(
            Scheduler scheduler,
            NeighborClient client,
            ViewTracker views,
            ChunkKey key,
            ColorSet allowedColors,
            Consumer<Answer> callback) {
        this.client = client;
        this.views = views;
        this.view = views.getView();
        this.key = key;
        this.callback = callback;
        this.hedgeAlarm = new Alarm(scheduler, this::onReadOverdue);
        Placement placement = view.getPlacement(key.getLocation());
        this.polled = placement.getNeighborhood() & view.getNodes(allowedColors);
        this.voters = placement.getReplicaSet() & polled;
        this.suspected = view.selectNodes(Neighbor::isSuspected);
    }

    /** {@code listedHolders} may include any color. With a known holder a fetch costs one request. */
    void start(long listedHolders) {
        holders = listedHolders & polled & ~suspected;
        if (holders == 0) {
            probeNodes();
            // A member of the replica set probably has the chunk, which saves the round trip of the probe.
            readFromFastest(voters & view.getOtherNodes() & ~suspected);
        }
        advance();
    }

    private void advance() {
        if (finished) {
            return;
        }
        if (openReads == 0 || readOverdue) {
            readFromFastest(holders & ~readNodes);
        }
        if (!probing && openReads == 0) {
            probeNodes();
        }
        if (probing && awaitedProbes == 0 && (openReads & holders) == 0 && !hasUntriedHolder()) {
            finish(hasDenialEvidence() ? FetchResult.NOT_FOUND : FetchResult.RETRY_LATER);
        }
    }

    private boolean hasUntriedHolder() {
        return (holders & ~readNodes) != 0 && Long.bitCount(readNodes) < MAX_READ_COUNT;
    }

    private boolean hasDenialEvidence() {
        return !known
                && holders == 0
                && 2 * Long.bitCount(denying & voters) > Long.bitCount(voters)
                && Long.bitCount(answered) >= MIN_ANSWERED_SHARE * countExpectedAnswers()
                && view.isNear(key.getLocation())
                && views.isAuthoritative();
    }

    /**
     * Suspected and recently lost neighbors of any color count as silent. In a partition the links to probed nodes time
     * out first, which would otherwise leave a view in which every replica answers.
     */
    private long countExpectedAnswers() {
        return Long.bitCount(polled | view.selectNodes(Neighbor::isSuspected)) + views.countRecentLosses();
    }

    private void readFromFastest(long candidates) {
        if (candidates == 0 || Long.bitCount(readNodes) >= MAX_READ_COUNT) {
            return;
        }
        int fastest = Long.numberOfTrailingZeros(candidates);
        for (long remaining = candidates; remaining != 0; remaining &= remaining - 1) {
            int index = Long.numberOfTrailingZeros(remaining);
            fastest = estimateReadNanos(index) < estimateReadNanos(fastest) ? index : fastest;
        }
        int source = fastest;
        readNodes |= NodeSets.of(source);
        openReads |= NodeSets.of(source);
        readOverdue = false;
        hedgeAlarm.cancel();
        hedgeAlarm.runWithin(Math.min(estimateReadNanos(source) * 5 / 4 + HEDGE_SLACK_NANOS, PROBE_TIMEOUT.toNanos()));
        client.request(view, source, new StorageQuery.Read(key), READ_TIMEOUT, answer -> onReadAnswer(source, answer));
    }

    private long estimateReadNanos(int index) {
        if (index == NeighborView.SELF_INDEX) {
            return 0;
        }
        Neighbor neighbor = view.getNeighbor(index);
        return neighbor.getRoundTripNanos()
                + Chunk.SIZE_BYTES * 1_000_000_000L / Math.max(1, neighbor.getUplinkBytesPerSecond());
    }

    private void onReadAnswer(int index, Answer answer) {
        openReads &= ~NodeSets.of(index);
        if (answer instanceof FetchResult.Found(Chunk chunk) && chunk.getKey().equals(key)) {
            finish(answer);
        } else {
            onReadOverdue();
        }
    }

    private void onReadOverdue() {
        readOverdue = true;
        if (!probing && !finished) {
            probeNodes();
        }
        advance();
    }

    private void probeNodes() {
        probing = true;
        awaitedProbes = polled & ~suspected;
        StorageQuery probe = new StorageQuery.Probe(key);
        NodeSets.forEach(
                polled, index -> client.request(view, index, probe, PROBE_TIMEOUT, answer -> onProbed(index, answer)));
    }

    private void onProbed(int index, Answer answer) {
        long node = NodeSets.of(index);
        awaitedProbes &= ~node;
        if (answer instanceof KeyState state) {
            answered |= node;
            holders |= state.hasCopy() ? node : 0;
            denying |= state == KeyState.DENIED ? node : 0;
            known |= state == KeyState.LISTED;
        }
        advance();
    }

    private void finish(Answer answer) {
        if (!finished) {
            finished = true;
            hedgeAlarm.cancel();
            callback.accept(answer);
        }
    }
}
