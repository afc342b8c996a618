package org.zinder.zircon.core.placement;

import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of the nodes of one {@link NeighborView}, by index. */
public final class NodeSet {
    public static final NodeSet EMPTY = new NodeSet(new BitSet(0));

    private final BitSet indexes;

    /** Takes ownership of {@code indexes}. */
    NodeSet(BitSet indexes) {
        this.indexes = indexes;
    }

    public static NodeSet of(int index) {
        return EMPTY.with(index);
    }

    public boolean contains(int index) {
        return indexes.get(index);
    }

    public boolean isEmpty() {
        return indexes.isEmpty();
    }

    public int size() {
        return indexes.cardinality();
    }

    public boolean intersects(NodeSet other) {
        return indexes.intersects(other.indexes);
    }

    public NodeSet with(int index) {
        return modifyCopy(copy -> copy.set(index));
    }

    public NodeSet with(NodeSet other) {
        return other.isEmpty() ? this : modifyCopy(copy -> copy.or(other.indexes));
    }

    public NodeSet without(int index) {
        return contains(index) ? modifyCopy(copy -> copy.clear(index)) : this;
    }

    public NodeSet without(NodeSet other) {
        return intersects(other) ? modifyCopy(copy -> copy.andNot(other.indexes)) : this;
    }

    public NodeSet intersect(NodeSet other) {
        return modifyCopy(copy -> copy.and(other.indexes));
    }

    public NodeSet filter(IntPredicate predicate) {
        return modifyCopy(copy -> forEach(index -> copy.set(index, predicate.test(index))));
    }

    public void forEach(IntConsumer action) {
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            action.accept(index);
        }
    }

    public IntStream stream() {
        return indexes.stream();
    }

    /** The lowest index of a non-empty set. */
    public int getFirst() {
        return indexes.nextSetBit(0);
    }

    /** The highest index of a non-empty set. */
    public int getLast() {
        return indexes.length() - 1;
    }

    /** A uniformly random index of a non-empty set. */
    public int drawIndex(RandomGenerator random) {
        int index = getFirst();
        for (int skipCount = random.nextInt(size()); skipCount > 0; skipCount--) {
            index = indexes.nextSetBit(index + 1);
        }
        return index;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NodeSet nodes && indexes.equals(nodes.indexes);
    }

    @Override
    public int hashCode() {
        return indexes.hashCode();
    }

    @Override
    public String toString() {
        return indexes.toString();
    }

    private NodeSet modifyCopy(Consumer<BitSet> modification) {
        BitSet copy = new BitSet();
        copy.or(indexes);
        modification.accept(copy);
        return new NodeSet(copy);
    }
}
