package org.zinder.zircon.core.model;

/** Arithmetic on the ring of 2^64 locations. */
public final class Locations {
    /** The circumference of the ring. */
    public static final double RING_SIZE = 0x1p64;

    private Locations() {}

    /** The length of the shorter arc between two locations, from 0 to {@link Long#MAX_VALUE}. */
    public static long getDistance(long first, long second) {
        long difference = first - second;
        return difference == Long.MIN_VALUE ? Long.MAX_VALUE : Math.abs(difference);
    }

    /** The clockwise arc from {@code start} to {@code end} as a fraction of the ring, from 0 to 1. */
    public static double getClockwiseFraction(long start, long end) {
        return ((end - start) >>> 1) * (2 / RING_SIZE);
    }
}
