package org.zinder.zircon.testbed.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinder.zircon.testbed.impairment.NetworkProfile;
import org.zinder.zircon.testbed.simulation.SimulatedNetwork;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

class RepairStartTest {
    @Test
    @ExpectedToFail(
            value = "all nodes start repair when the same grace period ends",
            withExceptions = AssertionError.class)
    void repairAfterTheLossOfAFifthIsSpreadOverTime() {
        try (SimulatedNetwork network = Networks.startNetwork(1, NetworkProfile.REFERENCE, 40)) {
            Networks.saveChunks(network, network.getNodes().getLast(), 200);
            network.runFor(Duration.ofMinutes(3));
            List<SimulatedNode> survivors = new ArrayList<>(network.getNodes());
            survivors.removeAll(Networks.selectFifth(network));
            Networks.selectFifth(network).forEach(SimulatedNode::crash);

            LongSummaryStatistics copiesPerInterval = new LongSummaryStatistics();
            for (int index = 0; index < 10; index++) {
                long earlierCount = countRepairedChunks(survivors);
                network.runFor(Duration.ofSeconds(30));
                copiesPerInterval.accept(countRepairedChunks(survivors) - earlierCount);
            }

            assertThat(copiesPerInterval.getMax()).isLessThan(copiesPerInterval.getSum() / 2);
        }
    }

    private static long countRepairedChunks(List<SimulatedNode> nodes) {
        return nodes.stream()
                .mapToLong(node -> Networks.getStatus(node).counters().getOrDefault("repaired_chunks", 0L))
                .sum();
    }
}
