package org.zinder.zircon.core.repair;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.StorageAnswer.Comparison;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.NodeSets;

/**
 * Asks a set of neighbors for their keys in one arc. Of neighbors that reported the same summary it asks only two: a
 * liar can forge a list with a given digest, but not the other's answer. If those two disagree it asks the rest.
 */
final class ComparisonRound {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int REPRESENTATIVE_COUNT = 2;

    private final RepairContext context;
    private final NeighborView view;
    private final StorageQuery.Compare query;
    private final Consumer<ComparisonRound> callback;
    private final @Nullable Comparison[] answers = new Comparison[Long.SIZE];
    private List<Long> groups = List.of();
    private long askedNodes;
    private long awaitedNodes;
    private int slowestIndex;
    private long latestAnswerNanos;
    private long slowestDelayNanos;

    ComparisonRound(
            RepairContext context, NeighborView view, StorageQuery.Compare query, Consumer<ComparisonRound> callback) {
        this.context = context;
        this.view = view;
        this.query = query;
        this.callback = callback;
    }

    /** Each of {@code nodeGroups} is a non-empty set of nodes that are expected to give the same answer. */
    void start(List<Long> nodeGroups) {
        groups = nodeGroups;
        latestAnswerNanos = context.getNanoTime();
        for (long group : groups) {
            long remaining = group;
            for (int count = 0; count < REPRESENTATIVE_COUNT && remaining != 0; count++) {
                int index = NodeSets.drawIndex(remaining, context.host().random());
                remaining &= ~NodeSets.of(index);
                askNode(index);
            }
        }
        if (groups.isEmpty()) {
            callback.accept(this);
        }
    }

    /** Null if the node gave no valid answer. */
    @Nullable
    Comparison getAnswer(int index) {
        return answers[index];
    }

    int getSlowestIndex() {
        return slowestIndex;
    }

    /** The time for which the round waited for its slowest node alone. */
    long getSlowestDelayNanos() {
        return slowestDelayNanos;
    }

    private void askNode(int index) {
        askedNodes |= NodeSets.of(index);
        awaitedNodes |= NodeSets.of(index);
        context.client().request(view, index, query, TIMEOUT, answer -> onAnswer(index, answer));
    }

    private void onAnswer(int index, Answer answer) {
        if (answer instanceof Comparison comparison && isWellFormed(comparison)) {
            answers[index] = comparison;
        }
        slowestIndex = index;
        slowestDelayNanos = context.getNanoTime() - latestAnswerNanos;
        latestAnswerNanos = context.getNanoTime();
        awaitedNodes &= ~NodeSets.of(index);
        if (awaitedNodes == 0) {
            groups.forEach(this::completeGroup);
            if (awaitedNodes == 0) {
                callback.accept(this);
            }
        }
    }

    private void completeGroup(long group) {
        long representatives = group & askedNodes;
        Comparison first = answers[Long.numberOfTrailingZeros(representatives)];
        Comparison second = answers[Long.SIZE - 1 - Long.numberOfLeadingZeros(representatives)];
        long others = group & ~askedNodes;
        if (others == 0) {
            return;
        }
        if (first != null
                && second != null
                && first.keys().equals(second.keys())
                && first.parts().equals(second.parts())) {
            askedNodes |= others;
            NodeSets.forEach(
                    others,
                    index -> answers[index] = new Comparison(view.getRadius(index), first.keys(), first.parts()));
        } else {
            NodeSets.forEach(others, this::askNode);
        }
    }

    private boolean isWellFormed(Comparison comparison) {
        if (!comparison.parts().isEmpty()) {
            return comparison.keys().isEmpty() && comparison.parts().size() == Comparison.PART_COUNT;
        }
        long previousOffset = 0;
        for (ChunkKey key : comparison.keys()) {
            long offset = key.getLocation() - query.arc().start();
            if (Long.compareUnsigned(offset, previousOffset) < 0) {
                return false;
            }
            previousOffset = offset;
        }
        return Long.compareUnsigned(previousOffset, query.arc().span()) <= 0;
    }
}
