package org.zinder.zircon.testbed.simulation;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * The packet overhead and loss recovery of the real transport, computed per message instead of per packet. One parity
 * packet follows each group of packets and replaces one lost member, so a lone packet is in effect sent twice.
 */
final class PacketModel {
    static final int PAYLOAD_BYTES = 1400;
    static final int SHORT_GROUP_SIZE = 13;

    /** The group size while the uplink has a backlog. */
    static final int LONG_GROUP_SIZE = 30;

    /** The headers of IP, UDP, QUIC and a stream frame, the authentication tag, and a share of an acknowledgement. */
    private static final int OVERHEAD_BYTES = 90;

    private static final long MAX_ACK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private PacketModel() {}

    static int getPacketCount(int sizeBytes) {
        return Math.ceilDiv(sizeBytes, PAYLOAD_BYTES);
    }

    static int getWireBytes(int sizeBytes, int groupSize) {
        int packetCount = getPacketCount(sizeBytes);
        int parityBytes = Math.min(sizeBytes, PAYLOAD_BYTES) + OVERHEAD_BYTES;
        return sizeBytes + packetCount * OVERHEAD_BYTES + Math.ceilDiv(packetCount, groupSize) * parityBytes;
    }

    /**
     * Draws the delay that retransmissions add. A lone packet waits for the probe timeout. In a longer message later
     * packets reveal the loss, so each round of retransmissions takes 9/8 of a round trip.
     */
    static long drawLossDelayNanos(RandomGenerator random, Path path, int packetCount, int groupSize) {
        long roundNanos =
                packetCount == 1 ? path.roundTripNanos * 3 / 2 + MAX_ACK_DELAY_NANOS : path.roundTripNanos * 9 / 8;
        for (int missingCount = packetCount, roundCount = 0; ; roundCount++) {
            int sentCount = missingCount;
            missingCount = 0;
            for (int first = 0; first < sentCount; first += groupSize) {
                int memberCount = Math.min(groupSize, sentCount - first);
                int lostCount = drawLostCount(random, path, memberCount + 1);
                missingCount += lostCount > 1 ? Math.min(lostCount, memberCount) : 0;
            }
            if (missingCount == 0) {
                return roundCount * roundNanos;
            }
        }
    }

    /** Runs a two-state Markov chain over the packets. The first draw mostly shows that none is lost. */
    private static int drawLostCount(RandomGenerator random, Path path, int packetCount) {
        double stayLost = path.meanBurstLength > 1 ? 1 - 1 / path.meanBurstLength : path.lossRate;
        double becomeLost = path.lossRate * (1 - stayLost) / (1 - path.lossRate);
        double quantile = random.nextDouble();
        double noLossYet = 1 - path.lossRate;
        int index = 0;
        while (index < packetCount && quantile < noLossYet) {
            noLossYet *= 1 - becomeLost;
            index++;
        }
        int lostCount = 0;
        for (boolean lost = true; index < packetCount; index++) {
            lostCount += lost ? 1 : 0;
            lost = random.nextDouble() < (lost ? stayLost : becomeLost);
        }
        return lostCount;
    }

    /** One direction of a link. The fields are those of {@link NodeConditions}. */
    record Path(double lossRate, double meanBurstLength, long roundTripNanos) {}
}
