package org.zinder.zircon.core.model;

/**
 * What a ring node advertises about the keys that it stores. It can decline keys, but it cannot claim any: among the nodes
 * whose ranges include a key, placement prefers the closest.
 *
 * @param extent where the node is in the neighborhood of keys. Nodes whose extents overlap are linked.
 * @param radius the distance up to which the node stores the keys in its extent
 * @param hasCapacity whether the node has the space to pull a copy now
 */
public record StorageRange(Extent extent, long radius, boolean hasCapacity) {
    /** The radius of a node that is not full. */
    public static final long UNLIMITED_RADIUS = Long.MAX_VALUE;

    /** The range of a node that has not advertised one. */
    public static final StorageRange NONE = new StorageRange(Extent.NONE, 0, false);

    private static final int FALLBACK_RADIUS_FACTOR = 4;

    /** The distance up to which a node with {@code radius} stores keys that its color would otherwise lack. */
    public static long getFallbackRadius(long radius) {
        return radius > UNLIMITED_RADIUS / FALLBACK_RADIUS_FACTOR ? UNLIMITED_RADIUS : FALLBACK_RADIUS_FACTOR * radius;
    }

    /** Whether the node accepts any key for which it is among the closest. */
    public boolean isUnlimited() {
        return radius == UNLIMITED_RADIUS && hasCapacity;
    }
}
