package org.zinder.zircon.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.node.transport.ParityPolicy;

class PacketModelTest {
    private static final int SAMPLE_COUNT = 400_000;

    @Test
    void independentLossDelaysGroupOnlyIfItLosesTwoPackets() {
        double atMostOneLost = Math.pow(0.99, 14) + 14 * 0.01 * Math.pow(0.99, 13);

        assertThat(measureDelayedShare(0.01, 1, 13, ParityPolicy.SHORT_GROUP_SIZE))
                .isCloseTo(1 - atMostOneLost, Percentage.withPercentage(5));
    }

    @Test
    void anyLossDelaysAMessageWithoutParity() {
        assertThat(measureDelayedShare(0.01, 1, 24, PacketModel.NO_PARITY))
                .isCloseTo(1 - Math.pow(0.99, 24), Percentage.withPercentage(5));
    }

    @Test
    void burstUsuallyTakesLonePacketWithItsCopy() {
        assertThat(measureDelayedShare(0.03, 3, 1, ParityPolicy.SHORT_GROUP_SIZE))
                .isCloseTo(0.03 * 2 / 3, Percentage.withPercentage(5));
    }

    /** {@code TransportBenchmark} measured 359 and 480 ms. Without probe timeouts the model gives 112 ms. */
    @Test
    void burstAtTheEndOfChunkCostsSeveralRoundTripsAtP99() {
        SplittableRandom random = new SplittableRandom(1);
        PacketModel.Path path = new PacketModel.Path(0.03, 3, 100_000_000, false);

        long[] delaysNanos = IntStream.range(0, SAMPLE_COUNT)
                .mapToLong(_ -> PacketModel.drawLossDelayNanos(random, path, 24, ParityPolicy.SHORT_GROUP_SIZE))
                .sorted()
                .toArray();

        assertThat(delaysNanos[SAMPLE_COUNT * 9 / 10]).isBetween(100_000_000L, 120_000_000L);
        assertThat(delaysNanos[SAMPLE_COUNT * 99 / 100]).isBetween(250_000_000L, 500_000_000L);
    }

    private static double measureDelayedShare(double lossRate, double meanBurstLength, int packetCount, int groupSize) {
        SplittableRandom random = new SplittableRandom(1);
        PacketModel.Path path = new PacketModel.Path(lossRate, meanBurstLength, 100_000_000, false);
        return IntStream.range(0, SAMPLE_COUNT)
                .map(_ -> Long.signum(PacketModel.drawLossDelayNanos(random, path, packetCount, groupSize)))
                .average()
                .orElseThrow();
    }
}
