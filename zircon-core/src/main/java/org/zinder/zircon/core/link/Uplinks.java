package org.zinder.zircon.core.link;

/** Compares advertised uplinks. */
public final class Uplinks {
    /** A higher claim earns nothing, so a node that lies about its uplink cannot attract links, tunnels or inserts. */
    public static final int MAX_CREDITED_BYTES_PER_SECOND = 2_500_000;

    private static final int MAX_SLOW_BYTES_PER_SECOND = 400_000;

    private Uplinks() {}

    public static boolean isSlow(int bytesPerSecond) {
        return bytesPerSecond < MAX_SLOW_BYTES_PER_SECOND;
    }

    /** Whether the first uplink is under half of the second, which the error of a measurement does not explain. */
    public static boolean isMuchSlower(int bytesPerSecond, int otherBytesPerSecond) {
        return bytesPerSecond < Math.min(otherBytesPerSecond, MAX_CREDITED_BYTES_PER_SECOND) / 2;
    }
}
