package org.zinder.zircon.core.repair;

import java.util.function.IntConsumer;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.ColorSet;

/**
 * Counts the replicas of a key by greedy routing, for keys whose neighborhood this node does not see in full.
 *
 * @param committedOnly as in {@link Operation.CountReplicas}
 */
record RemoteCounter(RepairContext context, boolean committedOnly) {
    /** The count of a request that failed. */
    static final int UNKNOWN_COUNT = -1;

    /** Receives counts from two paths that share no node, so that one liar can falsify only one of them. */
    interface Callback {
        void accept(int ownColorCount, int otherColorsCount);
    }

    void countAllColors(ChunkKey key, Callback callback) {
        countReplicas(
                key,
                ColorSet.of(context.getView().getSelf().color()),
                ownColorCount -> countOtherColors(key, count -> callback.accept(ownColorCount, count)));
    }

    void countOtherColors(ChunkKey key, IntConsumer callback) {
        countReplicas(key, ColorSet.ALL.without(context.getView().getSelf().color()), callback);
    }

    private void countReplicas(ChunkKey key, ColorSet colors, IntConsumer callback) {
        context.router()
                .route(
                        new Operation.CountReplicas(key, colors, committedOnly),
                        colors,
                        answer -> callback.accept(
                                answer instanceof Answer.ReplicaCount count ? count.getTotal() : UNKNOWN_COUNT));
    }
}
