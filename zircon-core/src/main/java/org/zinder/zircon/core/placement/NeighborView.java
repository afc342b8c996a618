package org.zinder.zircon.core.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.link.Neighbor;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.Locations;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.ring.RingView;

/** An immutable snapshot of a node and its ring neighbors. Index 0 is the node, and the others follow clockwise. */
public final class NeighborView {
    public static final int SELF_INDEX = 0;
    public static final long SELF = NodeSets.of(SELF_INDEX);
    /** The radius of a node that has not narrowed its range. */
    public static final long UNLIMITED_RADIUS = Long.MAX_VALUE;

    static final int FULL_NEIGHBOR_COUNT = 2 * Color.COUNT * RingView.NEIGHBORS_PER_COLOR_AND_SIDE;

    /**
     * No arc extends over more than this many mean gaps between nodes. A view that lacks its true neighbors holds
     * distant peers instead, and must not make the node responsible for their keys.
     */
    private static final int MAX_EXTENT_GAPS = 96;

    private final Member self;
    private final List<Neighbor> neighbors;
    private final int replicaCount;
    private final long[] locations;
    private final long[] nodesByColor = new long[Color.COUNT];
    /** Null while no node has narrowed its range, which saves memory in the simulator. */
    private final long @Nullable [] radii;

    private final boolean smallNetwork;
    private final Extent nearExtent;
    private final Extent replicaExtent;
    private final Arc nearArc;

    /** {@code limitedRadii} has the radius of each node, this one included, that has narrowed its range. */
    public NeighborView(
            Member self, List<Neighbor> neighbors, Map<NodeId, Long> limitedRadii, int replicaCount, int networkSize) {
        this.self = self;
        this.neighbors = neighbors;
        this.replicaCount = replicaCount;
        this.locations = new long[neighbors.size() + 1];
        this.radii = limitedRadii.isEmpty() ? null : new long[locations.length];
        for (int index = 0; index < locations.length; index++) {
            Member member = index == SELF_INDEX ? self : getNeighbor(index).getMember();
            locations[index] = member.getLocation();
            nodesByColor[member.color().getIndex()] |= NodeSets.of(index);
            if (radii != null) {
                radii[index] = limitedRadii.getOrDefault(member.id(), UNLIMITED_RADIUS);
            }
        }
        long maxExtent = (long) (Locations.RING_SIZE * MAX_EXTENT_GAPS / Math.max(1, networkSize));
        this.smallNetwork = neighbors.size() < FULL_NEIGHBOR_COUNT && maxExtent == Long.MAX_VALUE;
        Side counterclockwise = createSide(false);
        Side clockwise = createSide(true);
        this.nearExtent = smallNetwork
                ? Extent.WHOLE_RING
                : new Extent(counterclockwise.getHorizon(), clockwise.getHorizon()).limit(maxExtent);
        this.replicaExtent = new Extent(
                        counterclockwise.getReplicaDistance(getColorQuota()),
                        clockwise.getReplicaDistance(getColorQuota()))
                .intersect(nearExtent)
                .limit(getRadius(SELF_INDEX));
        this.nearArc = toArc(nearExtent);
    }

    public Member getSelf() {
        return self;
    }

    public List<Neighbor> getNeighbors() {
        return neighbors;
    }

    public Neighbor getNeighbor(int index) {
        return neighbors.get(index - 1);
    }

    public int getReplicaCount() {
        return replicaCount;
    }

    /** The number of copies that each color holds. */
    public int getColorQuota() {
        return replicaCount / Color.COUNT;
    }

    /** All nodes but this one. */
    public long getOtherNodes() {
        return NodeSets.of(locations.length) - 1 - SELF;
    }

    public long getNodes(ColorSet colors) {
        long nodes = 0;
        for (int colorIndex = 0; colorIndex < Color.COUNT; colorIndex++) {
            nodes |= colors.contains(Color.ALL.get(colorIndex)) ? nodesByColor[colorIndex] : 0;
        }
        return nodes;
    }

    public long getOwnColorNodes() {
        return nodesByColor[self.color().getIndex()];
    }

    public long selectNodes(Predicate<Neighbor> predicate) {
        long nodes = 0;
        for (int index = 1; index < locations.length; index++) {
            nodes |= predicate.test(getNeighbor(index)) ? NodeSets.of(index) : 0;
        }
        return nodes;
    }

    /** Whether the network is so small that a color may be short of nodes. Any node may then have to fill in. */
    public boolean isSmallNetwork() {
        return smallNetwork;
    }

    /** The locations up to the farthest neighbors of this node's color. A copy elsewhere is no replica. */
    public Extent getNearExtent() {
        return nearExtent;
    }

    public boolean isNear(long location) {
        return nearArc.contains(location);
    }

    /** The locations for which this node is one of the closest of its color whose range covers them. */
    public Extent getReplicaExtent() {
        return replicaExtent;
    }

    /** The locations for which repair may select this node. */
    public Extent getRepairExtent() {
        return smallNetwork ? nearExtent.limit(getRadius(SELF_INDEX)) : replicaExtent;
    }

    public Arc toArc(Extent extent) {
        return extent.toArc(self.getLocation());
    }

    public long getRadius(int index) {
        return radii == null ? UNLIMITED_RADIUS : radii[index];
    }

    public boolean isCovering(int index, long location) {
        return Locations.getDistance(locations[index], location) <= getRadius(index);
    }

    public Placement getPlacement(long location) {
        return new Placement(this, location, sortByDistance(location));
    }

    long getSameColorNodes(int index) {
        return nodesByColor[getColorIndex(index)];
    }

    /** This node's color, and those in which no unknown node is closer to {@code location} than the replica set. */
    ColorSet getVisibleColors(long location, long replicaSet) {
        int bits = 0;
        for (int colorIndex = 0; colorIndex < Color.COUNT; colorIndex++) {
            bits |= countHiddenMembers(colorIndex, location, replicaSet) == 0 ? 1 << colorIndex : 0;
        }
        return new ColorSet(bits);
    }

    /**
     * The members of a color's replica set that may be unknown nodes. Those lie between the color's farthest neighbors on
     * the two sides.
     */
    int countHiddenMembers(int colorIndex, long location, long replicaSet) {
        long colorNodes = nodesByColor[colorIndex];
        if (smallNetwork
                || NodeSets.contains(colorNodes, SELF_INDEX)
                || Long.bitCount(colorNodes) < 2 * RingView.NEIGHBORS_PER_COLOR_AND_SIDE) {
            return 0;
        }
        long clockwiseEnd = locations[NodeSets.getIndex(colorNodes, RingView.NEIGHBORS_PER_COLOR_AND_SIDE - 1)];
        long counterclockwiseEnd = locations[NodeSets.getIndex(colorNodes, RingView.NEIGHBORS_PER_COLOR_AND_SIDE)];
        if (!Arc.between(counterclockwiseEnd, clockwiseEnd).contains(location)) {
            return getColorQuota();
        }
        long knownDistance = Math.min(
                Locations.getDistance(location, clockwiseEnd), Locations.getDistance(location, counterclockwiseEnd));
        int hiddenCount = 0;
        for (long members = colorNodes & replicaSet; members != 0; members &= members - 1) {
            if (Locations.getDistance(location, locations[Long.numberOfTrailingZeros(members)]) > knownDistance) {
                hiddenCount++;
            }
        }
        return hiddenCount;
    }

    int getColorIndex(int index) {
        int colorIndex = 0;
        while (!NodeSets.contains(nodesByColor[colorIndex], index)) {
            colorIndex++;
        }
        return colorIndex;
    }

    private byte[] sortByDistance(long location) {
        int nodeCount = locations.length;
        int right = 0;
        while (right < nodeCount
                && Long.compareUnsigned(locations[right] - locations[0], location - locations[0]) <= 0) {
            right++;
        }
        int left = right - 1;
        right %= nodeCount;
        byte[] order = new byte[nodeCount];
        for (int rank = 0; rank < nodeCount; rank++) {
            if (Long.compareUnsigned(location - locations[left], locations[right] - location) <= 0) {
                order[rank] = (byte) left;
                left = (left + nodeCount - 1) % nodeCount;
            } else {
                order[rank] = (byte) right;
                right = (right + 1) % nodeCount;
            }
        }
        return order;
    }

    private Side createSide(boolean clockwise) {
        List<Side.Node> nodes = new ArrayList<>(RingView.NEIGHBORS_PER_COLOR_AND_SIDE);
        for (int step = 1; step < locations.length && nodes.size() < RingView.NEIGHBORS_PER_COLOR_AND_SIDE; step++) {
            int index = clockwise ? step : locations.length - step;
            if (NodeSets.contains(getOwnColorNodes(), index)) {
                long offset = locations[index] - locations[SELF_INDEX];
                nodes.add(new Side.Node((clockwise ? offset : -offset) >>> 1, getRadius(index)));
            }
        }
        return new Side(nodes);
    }
}
