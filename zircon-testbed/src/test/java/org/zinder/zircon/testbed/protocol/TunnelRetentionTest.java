package org.zinder.zircon.testbed.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.list;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.tunnel.Tunnel;
import org.zinder.zircon.testbed.impairment.NetworkProfile;
import org.zinder.zircon.testbed.simulation.SimulatedNetwork;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

class TunnelRetentionTest {
    @Test
    void replacedTunnelThatBreaksBeforeItsDelayedCloseIsReleased() {
        try (SimulatedNetwork network = Networks.startNetwork(1, NetworkProfile.REFERENCE, 24)) {
            network.runFor(Duration.ofMinutes(8));
            Networks.selectFifth(network).forEach(SimulatedNode::crash);
            network.runFor(Duration.ofMinutes(4));

            assertThat(network.getRunningNodes())
                    .allSatisfy(node -> assertThat(node.getProtocolNode())
                            .extracting("client.pool.draining", list(Tunnel.class))
                            .noneMatch(tunnel -> tunnel.getHealth() == Tunnel.Health.CLOSED));
        }
    }
}
