package org.zinder.zircon.testbed.simulation;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Packet overhead and loss recovery of QUIC, computed per message instead of per packet. */
final class PacketModel {
    static final int PAYLOAD_BYTES = 1400;

    /** The headers of IP, UDP, QUIC and a stream frame, the authentication tag, and a share of an acknowledgement. */
    private static final int OVERHEAD_BYTES = 90;

    private static final long MAX_ACK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private PacketModel() {}

    static int getPacketCount(int sizeBytes) {
        return Math.ceilDiv(sizeBytes, PAYLOAD_BYTES);
    }

    static int getWireBytes(int sizeBytes) {
        return sizeBytes + getPacketCount(sizeBytes) * OVERHEAD_BYTES;
    }

    /**
     * Draws the delay that retransmissions add. A lone packet waits for the probe timeout. In a longer message later
     * packets reveal the loss, so each round of retransmissions takes 9/8 of a round trip.
     */
    static long drawLossDelayNanos(
            RandomGenerator random, int packetCount, double lossRate, double burstLength, long roundTripNanos) {
        long delayNanos = 0;
        if (packetCount == 1) {
            while (random.nextDouble() < lossRate) {
                delayNanos += roundTripNanos * 3 / 2 + MAX_ACK_DELAY_NANOS;
            }
            return delayNanos;
        }
        int missingCount = packetCount;
        while ((missingCount = drawLostCount(random, missingCount, lossRate, burstLength)) > 0) {
            delayNanos += roundTripNanos * 9 / 8;
        }
        return delayNanos;
    }

    /** Draws the number of bursts that touch the packets from a Poisson distribution, by inversion. */
    private static int drawLostCount(RandomGenerator random, int packetCount, double lossRate, double burstLength) {
        double meanBurstCount = lossRate * (packetCount + burstLength - 1) / burstLength;
        double quantile = random.nextDouble();
        if (quantile < 1 - meanBurstCount) {
            return 0;
        }
        double probability = StrictMath.exp(-meanBurstCount);
        int burstCount = 0;
        while (quantile >= probability && burstCount < packetCount) {
            quantile -= probability;
            burstCount++;
            probability *= meanBurstCount / burstCount;
        }
        return (int) Math.min(packetCount, burstCount * burstLength);
    }
}
