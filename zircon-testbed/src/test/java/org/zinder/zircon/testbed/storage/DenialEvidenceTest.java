package org.zinder.zircon.testbed.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.client.InsertResult;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.membership.Bulletin;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.StorageAnswer;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.testbed.audit.HostTap;
import org.zinder.zircon.testbed.audit.Interceptor;
import org.zinder.zircon.testbed.simulation.PartitionDirection;
import org.zinder.zircon.testbed.simulation.SimulatedCryptography;
import org.zinder.zircon.testbed.simulation.SimulatedNetwork;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/** Cases in which a node sees enough nodes, but not those that could hold a key. */
class DenialEvidenceTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(90);

    private static Archive createArchive(int nodeCount) {
        Archive archive = new Archive(1, nodeCount, network -> {
            network.useSingleShard();
            network.setChunkCostFunction(_ -> 400L * Chunk.SIZE_BYTES);
        });
        archive.network.runFor(SETTLE_TIME);
        return archive;
    }

    private static void assertOrdinaryWorkSucceeds(Archive archive) {
        assertThat(archive.drawNodes(12))
                .allMatch(archive::insertChunk)
                .allMatch(node -> FetchResult.NOT_FOUND.equals(
                        archive.network.fetch(node, archive.createChunk().getKey())));
    }

    private static List<SimulatedNode> createNodes(SimulatedNetwork network, int count) {
        return Stream.generate(() -> network.createNode(Role.PUBLISHER))
                .limit(count)
                .toList();
    }

    @Test
    void growthThatOutrunsRepairCausesNoDenial() {
        try (Archive archive = createArchive(16)) {
            archive.preloadChunks(1000);
            archive.network.addNodes(384, Role.PUBLISHER);

            assertThat(archive.fetchSavedChunks(archive.drawNodes(60), 20))
                    .doesNotContain(FetchResult.NOT_FOUND)
                    .anyMatch(FetchResult.Found.class::isInstance);
        }
    }

    @Test
    void chunkWhoseHoldersAreAllCutOffIsNotDenied() {
        try (Archive archive = createArchive(64)) {
            archive.preloadChunks(1);
            archive.network.partition(archive.listHolders(archive.keys.getFirst()), PartitionDirection.BOTH);

            assertThat(archive.fetchSavedChunks(archive.drawNodes(8), 120)).doesNotContain(FetchResult.NOT_FOUND);

            archive.network.heal();
            archive.network.runFor(SETTLE_TIME);
            assertOrdinaryWorkSucceeds(archive);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void newNodesDoNotMakeCutOffNodesAuthoritative(int cutOffCount) {
        try (Archive archive = createArchive(20)) {
            SimulatedNetwork network = archive.network;
            List<SimulatedNode> added = createNodes(network, 15);
            List<SimulatedNode> cutOff = new ArrayList<>(network.getNodes().subList(0, cutOffCount));
            cutOff.addAll(added);
            network.partition(cutOff, PartitionDirection.BOTH);
            network.runFor(SETTLE_TIME);
            assertThat(network.getNodes().subList(4, 20)).allMatch(archive::insertChunk);
            network.startGradually(added);
            network.runFor(SETTLE_TIME);

            assertThat(archive.fetchSavedChunks(cutOff, 10)).doesNotContain(FetchResult.NOT_FOUND);
            assertThat(archive.insertChunk(added.getFirst())).isFalse();
        }
    }

    @Test
    void nodesThatMissedGrowthDoNotOutvoteThoseThatSawIt() {
        try (Archive archive = createArchive(16)) {
            SimulatedNetwork network = archive.network;
            List<SimulatedNode> outdated = List.copyOf(network.getNodes().subList(8, 16));
            for (SimulatedNode node : outdated) {
                node.stop();
                network.addNode(Role.PUBLISHER);
                network.runFor(SETTLE_TIME);
            }
            network.addNodes(12, Role.PUBLISHER);
            network.runFor(SETTLE_TIME);
            archive.preloadChunks(100);
            network.getRunningNodes().forEach(SimulatedNode::stop);
            outdated.forEach(SimulatedNode::start);
            network.runFor(SETTLE_TIME);
            network.getNodes().subList(0, 5).forEach(SimulatedNode::start);
            network.runFor(SETTLE_TIME);

            assertThat(archive.fetchSavedChunks(outdated, 20)).doesNotContain(FetchResult.NOT_FOUND);
            assertThat(archive.insertChunk(outdated.getFirst())).isFalse();
        }
    }

    @Test
    void sideThatLosesNodesSlowlyAndSideThatGainsThemAreNeverBothAuthoritative() {
        try (Archive archive = createArchive(40)) {
            SimulatedNetwork network = archive.network;
            for (int cutOffCount = 4; cutOffCount <= 28; cutOffCount += 4) {
                network.partition(network.getNodes().subList(4, 4 + cutOffCount), PartitionDirection.BOTH);
                network.addNodes(4, Role.PUBLISHER);
                network.runFor(SETTLE_TIME);
            }

            assertThat(archive.insertChunk(network.getNodes().getFirst())).isTrue();
            assertThat(archive.insertChunk(network.getNodes().get(4))).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 8})
    void partialPartitionCausesNoDenial(int bridgeCount) {
        try (Archive archive = createArchive(32 + bridgeCount)) {
            List<SimulatedNode> nodes = archive.network.getNodes();
            List<SimulatedNode> bridges = nodes.subList(32, nodes.size());
            archive.preloadChunks(1);
            archive.network.partition(nodes.subList(0, 16), PartitionDirection.BOTH, bridges);
            List<FetchResult> results = new ArrayList<>();
            for (int index = 0; index < 600; index++) {
                Chunk chunk = archive.createChunk();
                ChunkSession reader =
                        nodes.get((index + 16) % 32).getProtocolNode().getSharedSession();
                nodes.get(index % 32).getProtocolNode().getSharedSession().insert(chunk, result -> {
                    if (result == InsertResult.SAVED) {
                        reader.fetch(chunk.getKey(), ChunkSession.Urgency.INTERACTIVE, results::add);
                    }
                });
                archive.network.runFor(Duration.ofMillis(200));
            }
            archive.network.heal();
            archive.network.runFor(SETTLE_TIME.multipliedBy(2));

            assertThat(results).doesNotContain(FetchResult.NOT_FOUND);
            assertOrdinaryWorkSucceeds(archive);
        }
    }

    @Test
    void newNodesWithABulletinFoundNoSecondNetwork() {
        try (Archive archive = createArchive(16)) {
            archive.preloadChunks(10);
            List<SimulatedNode> added = createNodes(archive.network, 16);
            for (SimulatedNode node : added) {
                node.setSeeds(added);
                node.start();
                node.getProtocolNode()
                        .offerBulletin(SimulatedCryptography.signBulletin(Bulletin.INITIAL.createSuccessor()));
            }
            archive.network.runFor(SETTLE_TIME);

            assertThat(archive.fetchSavedChunks(added, 2)).containsOnly(FetchResult.RETRY_LATER);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 40})
    void networkWorksAfterAnOutageFromWhichSomeNodesNeverReturn(int nodeCount) {
        try (Archive archive = createArchive(nodeCount)) {
            List<SimulatedNode> nodes = archive.network.getNodes();
            nodes.forEach(SimulatedNode::crash);
            archive.network.startGradually(nodes.subList(0, nodeCount - nodeCount / 5));
            archive.network.runFor(SETTLE_TIME);

            assertOrdinaryWorkSucceeds(archive);
        }
    }

    @Test
    void restartedNodeSyncsBesideTwoNodesThatCannotListTheirKeys() {
        try (Archive archive = createArchive(20)) {
            for (SimulatedNode failed : archive.network.getNodes().subList(18, 20)) {
                failed.setHostWrapper(host -> HostTap.wrapHost(host, new Interceptor() {
                    @Override
                    public Message onSend(Link link, Message message) {
                        return message instanceof Message.Response(int requestId, StorageAnswer.Comparison _)
                                ? new Message.Response(requestId, FetchResult.RETRY_LATER)
                                : message;
                    }
                }));
                failed.restart();
            }
            SimulatedNode node = archive.network.getNodes().get(10);
            archive.network.runFor(SETTLE_TIME);
            node.restart();
            archive.network.runFor(SETTLE_TIME);

            assertThat(node.getProtocolNode().getStatus().ready()).isTrue();
        }
    }
}
