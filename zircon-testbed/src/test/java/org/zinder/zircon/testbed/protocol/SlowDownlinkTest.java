package org.zinder.zircon.testbed.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.testbed.impairment.NatKind;
import org.zinder.zircon.testbed.impairment.NetworkProfile;
import org.zinder.zircon.testbed.impairment.NodeConditions;
import org.zinder.zircon.testbed.simulation.SimulatedNetwork;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

class SlowDownlinkTest {
    private static final int CHUNK_COUNT = 228;
    private static final NodeConditions SLOW_LINK = new NodeConditions(0, 0, 187_500, 750_000, 0.01, 1, NatKind.NONE);

    @Test
    void requestsThatQueueAtTheReadersDownlinkAreNotSentAgain() {
        try (SimulatedNetwork network = Networks.startNetwork(1, NetworkProfile.REFERENCE, 60)) {
            List<ChunkKey> keys =
                    Networks.saveChunks(network, network.getNodes().getLast(), CHUNK_COUNT);
            SimulatedNode reader = network.createNode(Role.READER, SLOW_LINK);
            reader.start();
            network.runUntil(() -> Networks.getStatus(reader).tunnelCount() >= 8, Networks.JOIN_TIMEOUT);

            List<FetchResult> results =
                    Networks.startDownload(reader.getProtocolNode().openSession(), keys);
            network.runUntil(() -> results.size() == CHUNK_COUNT, Networks.JOIN_TIMEOUT);

            assertThat(results).hasSize(CHUNK_COUNT).allMatch(FetchResult.Found.class::isInstance);
            assertThat(Networks.getStatus(reader).counters().get("client_retries"))
                    .isLessThan(CHUNK_COUNT / 10);
        }
    }
}
