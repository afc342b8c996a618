package org.zinder.zircon.core.model;

/** The distances that an arc extends from a node to each side. {@link Long#MAX_VALUE} is half of the ring. */
public record Extent(long counterclockwise, long clockwise) {
    public static final Extent WHOLE_RING = new Extent(Long.MAX_VALUE, Long.MAX_VALUE);

    public static final Extent NONE = new Extent(0, 0);

    public Extent intersect(Extent other) {
        return new Extent(Math.min(counterclockwise, other.counterclockwise), Math.min(clockwise, other.clockwise));
    }

    public Extent union(Extent other) {
        return new Extent(Math.max(counterclockwise, other.counterclockwise), Math.max(clockwise, other.clockwise));
    }

    public Extent limit(long radius) {
        return intersect(new Extent(radius, radius));
    }

    public Extent scale(double factor) {
        return new Extent((long) (factor * counterclockwise), (long) (factor * clockwise));
    }

    public boolean contains(Extent other) {
        return counterclockwise >= other.counterclockwise && clockwise >= other.clockwise;
    }

    public Arc toArc(long center) {
        return Arc.around(center, counterclockwise, clockwise);
    }
}
