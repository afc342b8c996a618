package org.zinder.zircon.core.placement;

import java.time.Duration;
import java.util.function.Predicate;
import org.zinder.zircon.core.link.Neighbor;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.StorageAnswer.KeyState;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.ColorSet;

/** Asks nodes to verify their copies of one key, and reports those whose state satisfies a predicate. */
public final class ReplicaPoll {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    private final NeighborView view;
    private final Callback callback;
    private long awaited;
    private long confirmed;
    private boolean finished;

    /** Receives the confirming nodes as {@link NodeSets}. */
    public interface Callback {
        void accept(long confirmedNodes);
    }

    private ReplicaPoll(long awaited, NeighborView view, Callback callback) {
        this.awaited = awaited;
        this.view = view;
        this.callback = callback;
    }

    /** Calls back, possibly inside this call, when k nodes have confirmed or all unsuspected ones have answered. */
    public static void start(
            NeighborClient client,
            NeighborView view,
            long nodes,
            ChunkKey key,
            Predicate<KeyState> isConfirmation,
            Callback callback) {
        ReplicaPoll poll = new ReplicaPoll(nodes & ~view.selectNodes(Neighbor::isSuspected), view, callback);
        StorageQuery probe = new StorageQuery.Verify(key);
        NodeSets.forEach(
                nodes,
                index -> client.request(view, index, probe, PROBE_TIMEOUT, answer -> {
                    poll.awaited &= ~NodeSets.of(index);
                    if (answer instanceof KeyState state && isConfirmation.test(state)) {
                        poll.confirmed |= NodeSets.of(index);
                    }
                    poll.finishIfDecided();
                }));
        poll.finishIfDecided();
    }

    public static Answer.ReplicaCount countByColor(NeighborView view, long nodes) {
        return Answer.ReplicaCount.of(color -> Long.bitCount(nodes & view.getNodes(ColorSet.of(color))));
    }

    private void finishIfDecided() {
        if (!finished && (awaited == 0 || countByColor(view, confirmed).isSufficient(view.getReplicaCount()))) {
            finished = true;
            callback.accept(confirmed);
        }
    }
}
