package org.zinder.zircon.core.repair;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.zinder.zircon.core.link.Neighbor;
import org.zinder.zircon.core.message.StorageAnswer.Comparison;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.KeySummary;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.NodeSets;

/**
 * One pass over this node's range that finds every key that a neighbor has and this node lacks. It descends only into
 * arcs whose summaries differ, one arc at a time, so its memory does not grow with the store.
 */
final class Reconciliation {
    /** Limits the work that one neighbor can cause alone, by delaying answers or by inventing summaries. */
    private static final long MAX_CHARGED_NANOS = Duration.ofMinutes(2).toNanos();

    private static final long UNCHARGED_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long SOLE_STEP_CHARGE_NANOS = Duration.ofMillis(100).toNanos();
    /** Limits the keys that one neighbor can invent to half of the pull queue. */
    private static final int MAX_SOLE_KEY_COUNT = 8192;
    /** No honest node has more keys in so short an arc than fit one list. */
    private static final long MIN_SPLIT_SPAN = 1 << 16;

    private static final int MAX_OWN_KEY_COUNT = 2 * Comparison.MAX_KEY_COUNT;

    private final RepairContext context;
    private final NeighborView view;
    private final Listener listener;
    private final ListedKeys previousKeys;
    private final RepairPlan plan;
    private final Deque<ArcSplitter.Step> steps = new ArrayDeque<>();
    private final long[] chargedNanos = new long[Long.SIZE];
    private final int[] soleKeyCounts = new int[Long.SIZE];
    private long failedNodes;
    private long exhaustedNodes;

    /** Receives the events of a reconciliation. */
    interface Listener {
        void onRadiusReported(Neighbor neighbor, long radius);

        void onReconciled(Reconciliation reconciliation);
    }

    Reconciliation(RepairContext context, long excludedNodes, ListedKeys previousKeys, Listener listener) {
        this.previousKeys = previousKeys;
        this.context = context;
        this.view = context.getView();
        this.listener = listener;
        Arc arc = view.toArc(view.getRepairExtent());
        this.plan = new RepairPlan(view, arc, context.policy(), excludedNodes);
        List<Long> groups = new ArrayList<>();
        NodeSets.forEach(view.getOtherNodes() & ~excludedNodes, index -> groups.add(NodeSets.of(index)));
        steps.add(new ArcSplitter.Step(arc, groups, 0, false));
    }

    RepairPlan getPlan() {
        return plan;
    }

    /** Whether every neighbor was compared over the whole range. */
    boolean isComplete() {
        return (failedNodes | exhaustedNodes) == 0;
    }

    /** Whether the plan lists all keys. One neighbor may have failed, or one liar could keep the node from syncing. */
    boolean isConclusive() {
        return exhaustedNodes == 0
                && Long.bitCount(failedNodes) <= (view.getNeighbors().size() > 2 ? 1 : 0);
    }

    void runNextStep() {
        while (steps.pollFirst() instanceof ArcSplitter.Step queued) {
            ArcSplitter.Step step = queued.without(failedNodes | exhaustedNodes);
            if (!step.isEmpty()) {
                loadOwnKeys(step);
                return;
            }
        }
        listener.onReconciled(this);
    }

    private void loadOwnKeys(ArcSplitter.Step step) {
        context.getStore().listKeys(step.arc(), MAX_OWN_KEY_COUNT, ownKeys -> {
            if (ownKeys.size() < MAX_OWN_KEY_COUNT) {
                compareArc(step, KeySummary.of(ownKeys), round -> onComparedWithKeys(step, round, ownKeys));
            } else {
                context.getStore()
                        .summarize(
                                step.arc(),
                                Comparison.PART_COUNT,
                                parts ->
                                        compareArc(step, KeySummary.sum(parts), round -> splitArc(step, round, parts)));
            }
        });
    }

    private void compareArc(ArcSplitter.Step step, KeySummary ownSummary, Consumer<ComparisonRound> callback) {
        new ComparisonRound(context, view, new StorageQuery.Compare(step.arc(), ownSummary), round -> {
                    checkAnswers(step, round);
                    callback.accept(round);
                })
                .start(step.groups());
    }

    private void checkAnswers(ArcSplitter.Step step, ComparisonRound round) {
        boolean splittable = !step.listable() && Long.compareUnsigned(step.arc().span(), MIN_SPLIT_SPAN) >= 0;
        NodeSets.forEach(getActiveNodes(step), index -> {
            Comparison answer = round.getAnswer(index);
            if (answer == null || (!splittable && !answer.parts().isEmpty())) {
                failedNodes |= NodeSets.of(index);
            } else if (answer.radius() != view.getRadius(index)) {
                listener.onRadiusReported(view.getNeighbor(index), answer.radius());
            }
        });
        chargeNode(round.getSlowestIndex(), Math.max(0, round.getSlowestDelayNanos() - UNCHARGED_DELAY_NANOS));
        long splittingNodes = selectSplittingNodes(step, round);
        long responsibleNodes = splittingNodes != 0 ? splittingNodes : getActiveNodes(step);
        if (Long.bitCount(responsibleNodes) == 1) {
            chargeNode(Long.numberOfTrailingZeros(responsibleNodes), SOLE_STEP_CHARGE_NANOS);
        }
    }

    private void onComparedWithKeys(ArcSplitter.Step step, ComparisonRound round, List<ChunkKey> ownKeys) {
        if (selectSplittingNodes(step, round) != 0) {
            splitArc(step, round, ArcSplitter.summarizeParts(step.arc(), ownKeys));
            return;
        }
        Set<ChunkKey> owned = new HashSet<>(ownKeys);
        Map<ChunkKey, long[]> holdersByKey = new LinkedHashMap<>();
        BiConsumer<List<ChunkKey>, Long> addHolders = (keys, holders) -> {
            long nodes = holders;
            for (ChunkKey key : keys) {
                if (!owned.contains(key)) {
                    holdersByKey.computeIfAbsent(key, _ -> new long[1])[0] |= nodes;
                }
            }
        };
        forEachAnswer(step, round, (index, answer) -> addHolders.accept(answer.keys(), NodeSets.of(index)));
        if (step.knownNodes() != 0) {
            addHolders.accept(previousKeys.listCorroboratedKeys(step.arc()), step.knownNodes());
        }
        List<Map.Entry<ChunkKey, long[]>> missing = new ArrayList<>(holdersByKey.entrySet());
        missing.sort(Comparator.comparingLong(
                entry -> entry.getKey().getLocation() - step.arc().start() + Long.MIN_VALUE));
        missing.forEach(entry -> addMissingKey(entry.getKey(), entry.getValue()[0]));
        runNextStep();
    }

    private void addMissingKey(ChunkKey key, long holders) {
        if (Long.bitCount(holders) == 1 && ++soleKeyCounts[Long.numberOfTrailingZeros(holders)] > MAX_SOLE_KEY_COUNT) {
            exhaustedNodes |= holders;
        } else {
            plan.addMissingKey(key, holders);
        }
    }

    private void splitArc(ArcSplitter.Step step, ComparisonRound round, List<KeySummary> ownParts) {
        ArcSplitter splitter =
                new ArcSplitter(step.arc(), ownParts, previousKeys.listCorroboratedKeys(step.arc()), step.knownNodes());
        forEachAnswer(step, round, splitter::addAnswer);
        splitter.listSteps().reversed().forEach(steps::addFirst);
        runNextStep();
    }

    private void chargeNode(int index, long nanos) {
        chargedNanos[index] += nanos;
        if (chargedNanos[index] > MAX_CHARGED_NANOS) {
            exhaustedNodes |= NodeSets.of(index);
        }
    }

    private long getActiveNodes(ArcSplitter.Step step) {
        return step.getAskedNodes() & ~failedNodes & ~exhaustedNodes;
    }

    private long selectSplittingNodes(ArcSplitter.Step step, ComparisonRound round) {
        long[] nodes = {0};
        forEachAnswer(step, round, (index, answer) -> nodes[0] |= answer.parts().isEmpty() ? 0 : NodeSets.of(index));
        return nodes[0];
    }

    private void forEachAnswer(ArcSplitter.Step step, ComparisonRound round, BiConsumer<Integer, Comparison> action) {
        NodeSets.forEach(
                getActiveNodes(step), index -> action.accept(index, Objects.requireNonNull(round.getAnswer(index))));
    }
}
