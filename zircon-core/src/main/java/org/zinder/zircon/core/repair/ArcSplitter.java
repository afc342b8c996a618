package org.zinder.zircon.core.repair;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.zinder.zircon.core.message.StorageAnswer.Comparison;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.KeySummary;
import org.zinder.zircon.core.placement.NodeSets;

/** Turns the part summaries of an arc into the smaller arcs in which some neighbor has keys that this node may lack. */
final class ArcSplitter {
    /** Below the limit of an answer, since inserts may arrive before the neighbor is asked for the list. */
    private static final int MAX_LISTABLE_COUNT = Comparison.MAX_KEY_COUNT * 9 / 10;

    private final Arc arc;
    private final List<KeySummary> ownParts;
    private final Map<Integer, List<KeySummary>> partsByNode = new LinkedHashMap<>();

    /**
     * An arc to compare.
     *
     * @param groups the nodes to ask, as sets of nodes with equal summaries
     * @param listable whether every node reported so few keys that it must answer with a list
     */
    record Step(Arc arc, List<Long> groups, boolean listable) {}

    ArcSplitter(Arc arc, List<KeySummary> ownParts) {
        this.arc = arc;
        this.ownParts = ownParts;
    }

    void addAnswer(int index, Comparison answer) {
        if (!answer.parts().isEmpty()) {
            partsByNode.put(index, answer.parts());
        } else if (!answer.keys().isEmpty()) {
            KeySummary.Accumulator accumulator = new KeySummary.Accumulator(arc, Comparison.PART_COUNT);
            answer.keys().forEach(accumulator::addKey);
            partsByNode.put(index, accumulator.getSummaries());
        }
    }

    /** Returns the steps in clockwise order. Adjacent parts that differ share a step while their keys fit one list. */
    List<Step> listSteps() {
        List<Step> steps = new ArrayList<>();
        int first = 0;
        while (first < Comparison.PART_COUNT) {
            int last = first;
            if (!groupDifferingNodes(first, last).isEmpty()) {
                while (last + 1 < Comparison.PART_COUNT
                        && isListable(first, last + 1)
                        && !groupDifferingNodes(last + 1, last + 1).isEmpty()) {
                    last++;
                }
                List<Long> groups = groupDifferingNodes(first, last);
                steps.add(new Step(arc.getParts(first, last, Comparison.PART_COUNT), groups, isListable(first, last)));
            }
            first = last + 1;
        }
        return steps;
    }

    private List<Long> groupDifferingNodes(int first, int last) {
        KeySummary own = KeySummary.sum(ownParts.subList(first, last + 1));
        Map<KeySummary, Long> nodesBySummary = new LinkedHashMap<>();
        partsByNode.forEach((index, parts) -> {
            KeySummary summary = KeySummary.sum(parts.subList(first, last + 1));
            if (summary.count() > 0 && !summary.equals(own)) {
                nodesBySummary.merge(summary, NodeSets.of(index), (nodes, node) -> nodes | node);
            }
        });
        return List.copyOf(nodesBySummary.values());
    }

    private boolean isListable(int first, int last) {
        return fitsOneList(ownParts, first, last)
                && partsByNode.values().stream().allMatch(parts -> fitsOneList(parts, first, last));
    }

    private static boolean fitsOneList(List<KeySummary> parts, int first, int last) {
        return KeySummary.sum(parts.subList(first, last + 1)).count() <= MAX_LISTABLE_COUNT;
    }
}
