package org.zinder.zircon.core.placement;

import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.ColorSet;

/** The roles of the nodes of a view for one key. Sets of nodes are {@link NodeSets}. */
public final class Placement {
    /** The neighborhood is this many times the size of the replica set. */
    private static final int NEIGHBORHOOD_FACTOR = 2;

    private final NeighborView view;
    private final long location;
    private final byte[] indexesByDistance;
    private final long neighborhood;
    private final long covering;
    private final long replicaSet;

    Placement(NeighborView view, long location, byte[] indexesByDistance) {
        this.view = view;
        this.location = location;
        this.indexesByDistance = indexesByDistance;
        int[] coveringCounts = new int[Color.COUNT];
        long neighborhoodNodes = 0;
        long coveringNodes = 0;
        long replicaNodes = 0;
        for (int index : indexesByDistance) {
            int colorIndex = view.getColorIndex(index);
            if (coveringCounts[colorIndex] < NEIGHBORHOOD_FACTOR * view.getColorQuota()) {
                neighborhoodNodes |= NodeSets.of(index);
                if (view.isCovering(index, location)) {
                    coveringNodes |= NodeSets.of(index);
                    replicaNodes |= coveringCounts[colorIndex]++ < view.getColorQuota() ? NodeSets.of(index) : 0;
                }
            }
        }
        this.neighborhood = neighborhoodNodes;
        this.covering = coveringNodes;
        this.replicaSet = replicaNodes;
    }

    /** The k/2 closest nodes of each color whose range covers the key, and any closer ones whose range does not. */
    public long getNeighborhood() {
        return neighborhood;
    }

    /** The k/4 closest nodes of each color whose range covers the key. */
    public long getReplicaSet() {
        return replicaSet;
    }

    /** Whether no node beyond the view can belong to the replica set. */
    public boolean isReplicaSetVisible() {
        return view.getVisibleColors(location, replicaSet).equals(ColorSet.ALL);
    }

    /**
     * The nodes that need a copy so that each color has k/4 and all together have k. The closest come first, and other
     * colors fill in for one that is short of nodes. Copies outside the neighborhood or their node's range do not count.
     */
    public long selectRecipients(long holders, long excluded) {
        long candidates = covering & ~excluded;
        long selected = addClosest(holders & covering, candidates, view.getColorQuota(), Integer.MAX_VALUE);
        return addClosest(selected, candidates, view.getColorQuota() + 1, view.getReplicaCount()) & ~holders;
    }

    /**
     * As {@link #selectRecipients}, except that a surplus in other colors may substitute for one copy of each color.
     * The node leaves a copy to another only if it sees that color's whole replica set, and so knows that one will pull.
     */
    public long selectRepairRecipients(long holders, long excluded) {
        ColorSet visibleColors = view.getVisibleColors(location, replicaSet);
        long candidates = covering & ~excluded & view.getNodes(visibleColors);
        int quota = view.getColorQuota();
        long selected = addClosest(holders & covering, candidates, Math.max(1, quota - 1), Integer.MAX_VALUE);
        selected = addClosest(selected, candidates, quota, view.getReplicaCount());
        if (visibleColors.equals(ColorSet.ALL)) {
            selected = addClosest(selected, candidates, Integer.MAX_VALUE, view.getReplicaCount());
        }
        return selected & ~holders;
    }

    /**
     * The priority of this node's pull, lowest first: the key's copies, plus half of the {@code recipients} that precede
     * this node if the color with the fewest copies always pulls next. The second term keeps the twelfth copy of one key
     * from delaying the sixth of another. It counts half, because those recipients may be slow.
     */
    public int getPullPriority(long holders, long recipients) {
        long ownColorNodes = view.getOwnColorNodes();
        int ownColorCount = Long.bitCount(holders & ownColorNodes);
        for (int rank = 0; indexesByDistance[rank] != NeighborView.SELF_INDEX; rank++) {
            ownColorCount += NodeSets.contains(recipients & ownColorNodes, indexesByDistance[rank]) ? 1 : 0;
        }
        int precedingCount = 0;
        for (Color color : Color.ALL) {
            int colorCount = Long.bitCount(holders & view.getNodes(ColorSet.of(color)));
            int hiddenCount = view.countHiddenMembers(color.getIndex(), location, replicaSet);
            boolean precedes = getTurn(color) < getTurn(view.getSelf().color());
            precedingCount += Math.max(0, ownColorCount + (precedes ? 1 : 0) - colorCount - hiddenCount);
        }
        return Long.bitCount(holders) + estimateHiddenCopyCount(holders) + precedingCount / 2;
    }

    /** Whether at most a third of the k copies remain, even if all members of the replica set beyond the view have one. */
    public boolean isCritical(long holders) {
        return Long.bitCount(holders) + countHiddenMembers() <= view.getReplicaCount() / 3;
    }

    /** Members of the replica set beyond the view are assumed to have the key as often as the visible ones. */
    private int estimateHiddenCopyCount(long holders) {
        int hiddenCount = countHiddenMembers();
        return Math.min(hiddenCount, hiddenCount * Long.bitCount(holders) / (view.getReplicaCount() - hiddenCount));
    }

    private int countHiddenMembers() {
        int hiddenCount = 0;
        for (int colorIndex = 0; colorIndex < Color.COUNT; colorIndex++) {
            hiddenCount += view.countHiddenMembers(colorIndex, location, replicaSet);
        }
        return hiddenCount;
    }

    /** The order of the colors differs between keys, which spreads the most urgent pulls over the recipients. */
    private int getTurn(Color color) {
        return Math.floorMod(location + color.getIndex(), Color.COUNT);
    }

    private long addClosest(long nodes, long candidates, int colorLimit, int totalLimit) {
        long selected = nodes;
        for (int rank = 0; rank < indexesByDistance.length && Long.bitCount(selected) < totalLimit; rank++) {
            int index = indexesByDistance[rank];
            if (NodeSets.contains(candidates & ~selected, index)
                    && Long.bitCount(selected & view.getSameColorNodes(index)) < colorLimit) {
                selected |= NodeSets.of(index);
            }
        }
        return selected;
    }
}
