package org.zinder.zircon.core.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.zinder.zircon.core.model.ArcSet;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Locations;
import org.zinder.zircon.core.model.StorageRange;

/**
 * Finds all locations at which {@link Placement} gives the first of a list of nodes a role. That role depends only on the
 * numbers of nodes of each color in a few states, so one pass over the locations at which a state changes suffices.
 */
final class PlacementSweep {
    /** The states: each is a bit index, and a node can be in several. */
    private static final int COVERING = 0;

    private static final int AVAILABLE = 1;
    private static final int CLOSER_AVAILABLE = 2;
    private static final int AVAILABLE_FALLBACK = 3;
    private static final int CLOSER_AVAILABLE_FALLBACK = 4;
    private static final int STATE_COUNT = 5;

    private final List<StorageNode> nodes;
    private final ColorLimits limits;
    private final StorageNode self;
    private final List<Breakpoint> breakpoints = new ArrayList<>();
    private final int[] stateBitsByNode;
    private final int[][] countsByColor = new int[Color.COUNT][STATE_COUNT];
    private final int[] ownColorCounts;
    private int passedCount;

    /** A location at which the state of the node of {@code index} may differ from that at the preceding location. */
    private record Breakpoint(long location, int index) {}

    private PlacementSweep(List<StorageNode> nodes, ColorLimits limits) {
        this.nodes = nodes;
        this.limits = limits;
        this.self = nodes.getFirst();
        this.stateBitsByNode = new int[nodes.size()];
        this.ownColorCounts = countsByColor[self.color().getIndex()];
    }

    /** The locations whose repair set contains the first of {@code nodes}, or would if that node had capacity. */
    static ArcSet findReplicaArcs(List<StorageNode> nodes, ColorLimits limits) {
        PlacementSweep sweep = new PlacementSweep(nodes, limits);
        return sweep.findArcs(sweep::isInRepairSet);
    }

    /** The locations outside its radius at which the first of {@code nodes} is a candidate. */
    static ArcSet findFallbackArcs(List<StorageNode> nodes, ColorLimits limits) {
        PlacementSweep sweep = new PlacementSweep(nodes, limits);
        return sweep.findArcs(sweep::isFallback);
    }

    private ArcSet findArcs(LongPredicate hasRole) {
        breakpoints.add(new Breakpoint(self.arc().start(), 0));
        breakpoints.add(new Breakpoint(self.arc().getEnd() + 1, 0));
        for (int index = 0; index < nodes.size(); index++) {
            addBreakpoints(index);
        }
        breakpoints.sort((first, second) -> Long.compare(first.location, second.location));
        long[] locations = new long[breakpoints.size()];
        Arrays.setAll(locations, index -> breakpoints.get(index).location);
        return ArcSet.fromPredicate(locations, location -> {
            // The pass tracks no change outside the first node's extent.
            if (self.arc().contains(location)
                    && (passedCount == 0 || location == self.arc().start())) {
                IntStream.range(0, nodes.size()).forEach(index -> updateState(index, location));
            }
            while (passedCount < breakpoints.size() && breakpoints.get(passedCount).location <= location) {
                updateState(breakpoints.get(passedCount++).index, location);
            }
            return hasRole.test(location);
        });
    }

    private void addBreakpoints(int index) {
        StorageNode node = nodes.get(index);
        addBreakpoint(node.arc().start(), index);
        addBreakpoint(node.arc().getEnd() + 1, index);
        for (long radius : new long[] {
            node.range().radius(), StorageRange.getFallbackRadius(node.range().radius())
        }) {
            addBreakpointInExtent(node.location() - radius, index);
            addBreakpointInExtent(node.location() + radius + 1, index);
        }
        // The closer of two nodes changes past the middle of each of the two arcs between them.
        addBreakpointInExtent(self.location() + ((node.location() - self.location()) >>> 1) + 1, index);
        addBreakpointInExtent(node.location() + ((self.location() - node.location()) >>> 1) + 1, index);
    }

    private void addBreakpointInExtent(long location, int index) {
        if (nodes.get(index).arc().contains(location)) {
            addBreakpoint(location, index);
        }
    }

    private void addBreakpoint(long location, int index) {
        if (self.arc().contains(location)) {
            breakpoints.add(new Breakpoint(location, index));
        }
    }

    private void updateState(int index, long location) {
        StorageNode node = nodes.get(index);
        boolean available = index == 0 || node.range().hasCapacity();
        boolean closer = available
                && Locations.getDistance(node.location(), location) < Locations.getDistance(self.location(), location);
        int stateBits = switch (node.getCoverage(location)) {
            case RADIUS -> 1 << COVERING | (available ? 1 << AVAILABLE : 0) | (closer ? 1 << CLOSER_AVAILABLE : 0);
            case FALLBACK_RADIUS ->
                (available ? 1 << AVAILABLE_FALLBACK : 0) | (closer ? 1 << CLOSER_AVAILABLE_FALLBACK : 0);
            case EXTENT, NONE -> 0;
        };
        int[] counts = countsByColor[node.color().getIndex()];
        for (int state = 0; state < STATE_COUNT; state++) {
            counts[state] += (stateBits >> state & 1) - (stateBitsByNode[index] >> state & 1);
        }
        stateBitsByNode[index] = stateBits;
    }

    private boolean isFallback(long location) {
        return self.getCoverage(location) == StorageNode.Coverage.FALLBACK_RADIUS
                && ownColorCounts[COVERING] < limits.getMinimum();
    }

    private boolean isInRepairSet(long location) {

        if (self.getCoverage(location) != StorageNode.Coverage.RADIUS) {
            return isFallback(location)
                    && ownColorCounts[AVAILABLE] + ownColorCounts[CLOSER_AVAILABLE_FALLBACK] < limits.getMinimum();
        }
        int rank = ownColorCounts[CLOSER_AVAILABLE];
        int precedingCount = 0;
        for (int[] counts : countsByColor) {
            int availableCount = counts[COVERING] < limits.getMinimum()
                    ? Math.min(limits.getMinimum(), counts[AVAILABLE] + counts[AVAILABLE_FALLBACK])
                    : counts[AVAILABLE];
            precedingCount += Math.min(availableCount, rank) + (counts[CLOSER_AVAILABLE] > rank ? 1 : 0);
        }
        return rank < limits.getNeighborhoodSize() && precedingCount < limits.replicaCount();
    }
}
