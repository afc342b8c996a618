package org.zinder.zircon.core.placement;

import org.zinder.zircon.core.model.Color;

/** The roles of the nodes of a view for one key. Sets of nodes are {@link NodeSets}. */
public final class Placement {
    /** The neighborhood is this many times the size of the replica set. */
    private static final int NEIGHBORHOOD_FACTOR = 2;

    private final NeighborView view;
    private final byte[] indexesByDistance;
    private final long neighborhood;
    private final long covering;
    private final long replicaSet;

    Placement(NeighborView view, long location, byte[] indexesByDistance) {
        this.view = view;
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

    /**
     * The nodes that need a copy so that each color has k/4 and all together have k. The closest come first, and other
     * colors fill in for one that is short of nodes. Copies outside the neighborhood or their node's range do not count.
     */
    public long selectRecipients(long holders, long excluded) {
        long counted = holders & covering;
        long candidates = covering & ~holders & ~excluded;
        int[] copyCounts = new int[Color.COUNT];
        NodeSets.forEach(counted, index -> copyCounts[view.getColorIndex(index)]++);
        long recipients = 0;
        for (int index : indexesByDistance) {
            if (NodeSets.contains(candidates, index)
                    && copyCounts[view.getColorIndex(index)]++ < view.getColorQuota()) {
                recipients |= NodeSets.of(index);
            }
        }
        for (int index : indexesByDistance) {
            if (Long.bitCount(counted | recipients) >= view.getReplicaCount()) {
                break;
            }
            recipients |= candidates & NodeSets.of(index);
        }
        return recipients;
    }
}
