package org.zinder.zircon.testbed.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.testbed.impairment.NatKind;
import org.zinder.zircon.testbed.impairment.NetworkProfile;
import org.zinder.zircon.testbed.simulation.SimulatedNetwork;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/** The address of a node without a ring position must be known to one color only. */
class SharedAddressTest {
    private static final Duration JOIN_DURATION = Duration.ofMinutes(1);

    private final Set<Color> contactedColors = EnumSet.noneOf(Color.class);

    /** Each start with an empty disk stands for another device or account. The seeds have all four colors. */
    @Test
    @ExpectedToFail(
            value = "readers without a shared state select their colors independently",
            withExceptions = AssertionError.class)
    void readersAtOneAddressContactOneColor() {
        try (SimulatedNetwork network = Networks.startNetwork(1, NetworkProfile.REFERENCE, 40)) {
            SimulatedNode reader = network.createNode(Role.READER);
            recordContacts(network, reader);
            for (int count = 0; count < 12; count++) {
                startAndJoin(network, reader);
                reader.crash();
                reader.wipeDisk();
            }

            assertThat(contactedColors).hasSize(1);
        }
    }

    @Test
    void restartOfAnUnreachableVolunteerInASmallNetworkContactsOneColor() {
        try (SimulatedNetwork network = Networks.startNetwork(1, NetworkProfile.REFERENCE, 40)) {
            SimulatedNode volunteer = network.createNode(
                    Role.VOLUNTEER,
                    network.getNodes().getFirst().getConditions().withNat(NatKind.SYMMETRIC));
            startAndJoin(network, volunteer);
            volunteer.crash();
            recordContacts(network, volunteer);

            startAndJoin(network, volunteer);

            assertThat(contactedColors).containsExactly(volunteer.getMember().color());
        }
    }

    private void recordContacts(SimulatedNetwork network, SimulatedNode node) {
        network.setObserver((sender, receiver, _) -> {
            if (sender.equals(node)) {
                contactedColors.add(receiver.getMember().color());
            }
        });
    }

    private static void startAndJoin(SimulatedNetwork network, SimulatedNode node) {
        node.start();
        network.runFor(JOIN_DURATION);
        if (Networks.getStatus(node).tunnelCount() == 0) {
            throw new IllegalStateException("the node has no tunnel after " + JOIN_DURATION);
        }
    }
}
