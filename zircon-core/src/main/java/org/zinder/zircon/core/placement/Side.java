package org.zinder.zircon.core.placement;

import java.util.Arrays;
import java.util.List;
import org.zinder.zircon.core.ring.RingView;

/** The ring neighbors of a node's own color on one side of it, nearest first. */
record Side(List<Node> nodes) {
    /** {@code midpoint} is half the distance to the neighbor along this side. Beyond it the neighbor is closer. */
    record Node(long midpoint, long radius) {
        long getDistance() {
            return doubleSaturating(midpoint);
        }

        /** The first distance at which the neighbor is closer and its range covers the location. */
        long getTakeoverDistance() {
            return Math.max(midpoint, doubleSaturating(midpoint - radius / 2));
        }

        boolean isPreferredAt(long distance) {
            return distance >= getTakeoverDistance() && distance - getDistance() <= radius;
        }

        /** In a small network a neighbor may be more than half of the ring away along one side. */
        private static long doubleSaturating(long value) {
            return value > Long.MAX_VALUE / 2 ? Long.MAX_VALUE : 2 * value;
        }
    }

    /** The distance beyond which the node does not know the ring. */
    long getHorizon() {
        return nodes.size() < RingView.NEIGHBORS_PER_COLOR_AND_SIDE
                ? Long.MAX_VALUE
                : nodes.getLast().getDistance();
    }

    /** The greatest distance at which fewer than {@code quota} neighbors are preferred to the node. */
    long getReplicaDistance(int quota) {
        if (nodes.size() <= quota && nodes.stream().anyMatch(node -> node.radius() != NeighborView.UNLIMITED_RADIUS)) {
            return getHorizon(); // No other node of this color can replace a range that ends.
        }
        long[] takeovers = new long[nodes.size()];
        Arrays.setAll(takeovers, index -> nodes.get(index).getTakeoverDistance());
        Arrays.sort(takeovers);
        long replicaDistance = 0;
        for (long takeover : takeovers) {
            if (countPreferredAt(takeover - 1) < quota) {
                replicaDistance = takeover;
            }
            // Past the last midpoint, nodes that are not neighbors are closer too, and replace ranges that end.
            if (takeover >= nodes.getLast().midpoint() && countPreferredAt(takeover) >= quota) {
                return Math.min(replicaDistance, getMaxReplicaDistance());
            }
        }
        return getMaxReplicaDistance();
    }

    /** Near the horizon most closer nodes are unknown, and pulling there would duplicate their copies. */
    private long getMaxReplicaDistance() {
        return getHorizon() == Long.MAX_VALUE ? Long.MAX_VALUE : getHorizon() / 4 * 3;
    }

    private int countPreferredAt(long distance) {
        int count = 0;
        for (Node node : nodes) {
            count += node.isPreferredAt(distance) ? 1 : 0;
        }
        return count;
    }
}
