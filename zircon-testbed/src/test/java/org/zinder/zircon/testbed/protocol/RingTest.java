package org.zinder.zircon.testbed.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.testbed.protocol.Networks.getStatus;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.message.PeerStatus.Reachability;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.testbed.impairment.NetworkProfile;
import org.zinder.zircon.testbed.simulation.PartitionDirection;
import org.zinder.zircon.testbed.simulation.SimulatedNetwork;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

class RingTest {
    @Test
    void ringLinksReachTheNearestNodesAfterJoinsAndCrashes() {
        try (SimulatedNetwork network = Networks.startNetwork(1, NetworkProfile.REFERENCE, 300)) {
            assertRingIsComplete(network.getRunningNodes());
            Networks.selectFifth(network).forEach(SimulatedNode::crash);
            network.runFor(Duration.ofSeconds(60));
            assertRingIsComplete(network.getRunningNodes());
            assertThat(network.getRunningNodes())
                    .allMatch(node -> getStatus(node).networkIntact());
        }
    }

    @Test
    void cutOffFifthFailsTheSizeTestAndMergesAfterHealing() {
        try (SimulatedNetwork network = Networks.startNetwork(2, NetworkProfile.REFERENCE, 200)) {
            network.partition(Networks.selectFifth(network), PartitionDirection.BOTH);
            network.runFor(Duration.ofMinutes(10));
            assertThat(network.getNodes()).allMatch(node -> getStatus(node).networkIntact() != network.isCutOff(node));
            network.heal();
            network.runFor(Duration.ofSeconds(60));
            assertRingIsComplete(network.getNodes());
            assertThat(network.getNodes()).allMatch(node -> getStatus(node).networkIntact());
        }
    }

    @Test
    void restartedNodesRejoinThroughRememberedPeersWhenEverySeedIsDown() {
        try (SimulatedNetwork network = Networks.startNetwork(3, NetworkProfile.REFERENCE, 60)) {
            network.getNodes().subList(0, SimulatedNetwork.SEED_COUNT).forEach(SimulatedNode::crash);
            network.getRunningNodes().forEach(SimulatedNode::restart);
            network.runFor(Duration.ofSeconds(60));
            assertRingIsComplete(network.getRunningNodes());
        }
    }

    @Test
    void onlyNodesThatPeersCanDialTakeARingPosition() {
        try (SimulatedNetwork network = Networks.startNetwork(4, NetworkProfile.MIXED, 200)) {
            network.runFor(Duration.ofMinutes(5));
            // The first nodes may still lack a tester that they have no link to.
            for (SimulatedNode node : network.getNodes().subList(40, 200)) {
                Reachability expected = switch (node.getConditions().natKind()) {
                    case NONE -> Reachability.DIRECT;
                    case SYMMETRIC -> Reachability.NONE;
                    default -> Reachability.HOLE_PUNCH;
                };
                assertThat(getStatus(node).reachability()).as("%s", node).isEqualTo(expected);
            }
        }
    }

    private static void assertRingIsComplete(List<SimulatedNode> nodes) {
        for (Color color : Color.ALL) {
            List<SimulatedNode> ofColor = nodes.stream()
                    .filter(node -> node.getMember().color() == color)
                    .toList();
            for (SimulatedNode node : nodes) {
                long origin = node.getMember().getLocation();
                List<SimulatedNode> clockwise = ofColor.stream()
                        .filter(other -> !other.equals(node))
                        .sorted(Comparator.comparing(
                                other -> other.getMember().getLocation() - origin, Long::compareUnsigned))
                        .toList();
                assertThat(node.getLinkedNodes())
                        .as("%s", node)
                        .containsAll(clockwise.subList(0, 4))
                        .containsAll(clockwise.reversed().subList(0, 4));
            }
        }
    }
}
