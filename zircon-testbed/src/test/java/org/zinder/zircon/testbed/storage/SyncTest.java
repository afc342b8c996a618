package org.zinder.zircon.testbed.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.testbed.impairment.NatKind;
import org.zinder.zircon.testbed.impairment.NodeConditions;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

class SyncTest {
    private static final NodeConditions SLOW_UPLINK = new NodeConditions(0, 0, 187_500, 1_250_000, 0, 1, NatKind.NONE);

    @Test
    void newNodeSyncsWhileInsertsSaturateTheUplinksOfItsNeighbors() {
        try (Archive archive = new Archive(1, 16)) {
            List<SimulatedNode> publishers = archive.drawNodes(8);
            for (int count = 0; count < 8; count++) {
                archive.network.createNode(Role.VOLUNTEER, SLOW_UPLINK).start();
            }
            archive.network.runUntilReady(Duration.ofMinutes(2));
            archive.preloadChunks(500);
            for (int count = 0; count < 128; count++) {
                insertContinuously(archive, publishers.get(count % publishers.size()));
            }
            archive.network.runFor(Duration.ofSeconds(20));

            SimulatedNode node = archive.network.addNode(Role.VOLUNTEER);

            assertThat(archive.network.runUntil(() -> isSynced(node), Duration.ofSeconds(60)))
                    .isTrue();
        }
    }

    private static void insertContinuously(Archive archive, SimulatedNode publisher) {
        publisher
                .getProtocolNode()
                .getSharedSession()
                .insert(archive.createChunk(), _ -> insertContinuously(archive, publisher));
    }

    private static boolean isSynced(SimulatedNode node) {
        return node.getProtocolNode().getStatus().storage().synced();
    }
}
