package org.zinder.zircon.core.link;

/** Compares advertised uplinks. */
public final class Uplinks {
    /** A higher claim earns nothing, so a node that lies about its uplink cannot attract links, tunnels or inserts. */
    public static final int MAX_CREDITED_BYTES_PER_SECOND = 2_500_000;

    private static final int MAX_SLOW_BYTES_PER_SECOND = 400_000;
    private static final int MAX_SPEED_CLASS = 9;

    /** Coarse, so that a class does not identify a relay. */
    private static final double SPEED_CLASS_RATIO = 1.65;

    private Uplinks() {}

    /** How often the highest credited uplink must be divided by {@link #SPEED_CLASS_RATIO} to come closest to {@code bytesPerSecond}. */
    public static int getSpeedClass(int bytesPerSecond) {
        return Math.clamp(
                Math.round(Math.log((double) MAX_CREDITED_BYTES_PER_SECOND / bytesPerSecond)
                        / Math.log(SPEED_CLASS_RATIO)),
                0,
                MAX_SPEED_CLASS);
    }

    public static int getClassBytesPerSecond(int speedClass) {
        return (int)
                (MAX_CREDITED_BYTES_PER_SECOND / Math.pow(SPEED_CLASS_RATIO, Math.min(speedClass, MAX_SPEED_CLASS)));
    }

    public static boolean isSlow(int bytesPerSecond) {
        return bytesPerSecond < MAX_SLOW_BYTES_PER_SECOND;
    }

    /** Whether the first uplink is under half of the second, which the error of a measurement does not explain. */
    public static boolean isMuchSlower(int bytesPerSecond, int otherBytesPerSecond) {
        return bytesPerSecond < Math.min(otherBytesPerSecond, MAX_CREDITED_BYTES_PER_SECOND) / 2;
    }
}
