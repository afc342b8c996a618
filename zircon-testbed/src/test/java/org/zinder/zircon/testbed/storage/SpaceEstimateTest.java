package org.zinder.zircon.testbed.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.message.StorageAnswer;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.storage.StorageStatus;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

class SpaceEstimateTest {
    @Test
    void estimateFollowsTheStoresAndIgnoresALiar() {
        try (Archive archive = new Archive(1, 40)) {
            archive.network.getNodes().forEach(node -> node.getChunkStore().setCapacityBytes(100L * Chunk.SIZE_BYTES));
            ByzantineStorageNode.install(
                    archive.drawNode(),
                    (_, answer) -> answer instanceof StorageAnswer.Space
                            ? new StorageAnswer.Space(Long.MAX_VALUE, Long.MAX_VALUE)
                            : answer);
            archive.network.runUntilReady(Duration.ofMinutes(1));
            for (int count = 0; count < 100; count++) {
                assertThat(archive.insertChunk(archive.drawNode())).isTrue();
            }
            archive.network.runFor(Duration.ofSeconds(15));

            for (SimulatedNode node : archive.network.getNodes()) {
                StorageStatus.NetworkSpace space = Objects.requireNonNull(
                        node.getProtocolNode().getStatus().storage().networkSpace());
                assertThat(space.usedBytes() / Chunk.SIZE_BYTES).isBetween(900L, 1500L);
                assertThat(space.freeBytes() / Chunk.SIZE_BYTES).isBetween(2100L, 3500L);
            }
        }
    }
}
