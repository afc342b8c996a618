package org.zinder.zircon.core.model;

/**
 * The locations from {@code start} clockwise to {@code start + span}, both inclusive. It may wrap around zero.
 *
 * @param span unsigned, so -1 is the whole ring
 */
public record Arc(long start, long span) {
    public static final Arc WHOLE_RING = new Arc(0, -1);

    public static Arc between(long start, long end) {
        return new Arc(start, end - start);
    }

    /** The arc that extends two non-negative distances from {@code center}. */
    public static Arc around(long center, long counterclockwiseDistance, long clockwiseDistance) {
        if (counterclockwiseDistance == Long.MAX_VALUE && clockwiseDistance == Long.MAX_VALUE) {
            return WHOLE_RING;
        }
        return new Arc(center - counterclockwiseDistance, counterclockwiseDistance + clockwiseDistance);
    }

    public long getEnd() {
        return start + span;
    }

    public boolean isWholeRing() {
        return span == -1;
    }

    public boolean contains(long location) {
        return Long.compareUnsigned(location - start, span) <= 0;
    }

    public boolean overlaps(Arc other) {
        return contains(other.start) || other.contains(start);
    }

    /** The locations outside this arc, which must not be the whole ring. */
    public Arc getComplement() {
        return between(getEnd() + 1, start - 1);
    }

    /** The index of the part that contains {@code location}, with the arc split into {@code partCount} equal parts. */
    public int getPartIndex(long location, int partCount) {
        return partCount == 1 ? 0 : (int) Long.divideUnsigned(location - start, getPartWidth(partCount));
    }

    /** The union of the parts from {@code firstIndex} to {@code lastIndex}, of at least two parts in total. */
    public Arc getParts(int firstIndex, int lastIndex, int partCount) {
        long width = getPartWidth(partCount);
        long firstOffset = firstIndex * width;
        long lastOffset = (lastIndex + 1) * width - 1;
        return new Arc(
                start + firstOffset, (Long.compareUnsigned(lastOffset, span) < 0 ? lastOffset : span) - firstOffset);
    }

    private long getPartWidth(int partCount) {
        return Long.divideUnsigned(span, partCount) + 1;
    }
}
