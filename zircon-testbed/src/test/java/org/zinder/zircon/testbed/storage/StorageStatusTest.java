package org.zinder.zircon.testbed.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.testbed.impairment.NetworkProfile;
import org.zinder.zircon.testbed.simulation.SimulatedNetwork;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

class StorageStatusTest {
    @Test
    void emptyStoreIsNotFullBeforeTheNodeJoins() {
        try (SimulatedNetwork network = new SimulatedNetwork(1, NetworkProfile.LOOPBACK)) {
            SimulatedNode node = network.addNode(Role.VOLUNTEER);

            assertThat(node.getProtocolNode().getStatus().storage().full()).isFalse();
        }
    }
}
