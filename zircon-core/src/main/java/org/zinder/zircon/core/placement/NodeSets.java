package org.zinder.zircon.core.placement;

import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/** Sets of the nodes of one {@link NeighborView}, as a long with bit {@code i} set for the node of index {@code i}. */
public final class NodeSets {
    private NodeSets() {}

    public static long of(int index) {
        return 1L << index;
    }

    public static boolean contains(long nodes, int index) {
        return (nodes & of(index)) != 0;
    }

    public static void forEach(long nodes, IntConsumer action) {
        for (long remaining = nodes; remaining != 0; remaining &= remaining - 1) {
            action.accept(Long.numberOfTrailingZeros(remaining));
        }
    }

    /** The index of a uniformly random member of a non-empty set. */
    public static int drawIndex(long nodes, RandomGenerator random) {
        return getIndex(nodes, random.nextInt(Long.bitCount(nodes)));
    }

    /** The index of the member with {@code rank} lower indexes in the set. */
    static int getIndex(long nodes, int rank) {
        long remaining = nodes;
        for (int skipCount = rank; skipCount > 0; skipCount--) {
            remaining &= remaining - 1;
        }
        return Long.numberOfTrailingZeros(remaining);
    }
}
