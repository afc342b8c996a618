package org.zinder.zircon.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;

class PacketModelTest {
    private static final int SAMPLE_COUNT = 400_000;

    @Test
    void independentLossDelaysGroupOnlyIfItLosesTwoPackets() {
        double atMostOneLost = Math.pow(0.99, 14) + 14 * 0.01 * Math.pow(0.99, 13);

        assertThat(measureDelayedShare(0.01, 1, 13)).isCloseTo(1 - atMostOneLost, Percentage.withPercentage(5));
    }

    @Test
    void burstUsuallyTakesLonePacketWithItsCopy() {
        assertThat(measureDelayedShare(0.03, 3, 1)).isCloseTo(0.03 * 2 / 3, Percentage.withPercentage(5));
    }

    private static double measureDelayedShare(double lossRate, double meanBurstLength, int packetCount) {
        SplittableRandom random = new SplittableRandom(1);
        PacketModel.Path path = new PacketModel.Path(lossRate, meanBurstLength, 100_000_000);
        return IntStream.range(0, SAMPLE_COUNT)
                .map(_ -> Long.signum(
                        PacketModel.drawLossDelayNanos(random, path, packetCount, PacketModel.SHORT_GROUP_SIZE)))
                .average()
                .orElseThrow();
    }
}
