package org.zinder.zircon.testbed.impairment;

import java.time.Duration;

/**
 * One node's access link.
 *
 * @param site the node's position on the circle of sites
 * @param extraRoundTripNanos added to the round trip of every link of this node
 * @param lossRate the share of datagrams lost on the way to this node
 * @param meanLossBurstLength the mean number of consecutive datagrams of one sender in a loss event; 1 means independent
 *     losses
 */
public record NodeConditions(
        int site,
        long extraRoundTripNanos,
        long uplinkBytesPerSecond,
        long downlinkBytesPerSecond,
        double lossRate,
        double meanLossBurstLength,
        NatKind natKind) {

    /** The bandwidth of a link that is not limited. */
    public static final long UNLIMITED_BYTES_PER_SECOND = Long.MAX_VALUE;

    /** The length of the drop-tail queue of the uplink and of the downlink. */
    public static final Duration QUEUE_LIMIT = Duration.ofMillis(100);

    public static final int MTU_BYTES = 1500;

    /** The same link with a public address, as a seed needs. */
    public NodeConditions withoutNat() {
        return withNat(NatKind.NONE);
    }

    public NodeConditions withNat(NatKind kind) {
        return new NodeConditions(
                site,
                extraRoundTripNanos,
                uplinkBytesPerSecond,
                downlinkBytesPerSecond,
                lossRate,
                meanLossBurstLength,
                kind);
    }
}
