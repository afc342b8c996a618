package org.zinder.zircon.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinder.zircon.node.config.Addresses;
import org.zinder.zircon.testbed.impairment.NetworkProfile;

/** The behavior of a cluster's directory that needs no running node. */
class ClusterFilesTest {
    @TempDir
    Path directory;

    @Test
    void opensVersion1Fixture() throws IOException {
        ClusterState state = createCluster(readFixture()).readState();

        assertThat(state.settings()).isEqualTo(ClusterSettings.createLocal(16, 16, NetworkProfile.REFERENCE));
        assertThat(state.getNode(0).toApiEndpoint().token()).isEqualTo("example-token");
        assertThat(state.getNode(0).cutOff()).isTrue();
    }

    @Test
    void maxStorageSpreadsTheQuotasOverItsRange() throws IOException {
        String stateJson =
                readFixture().replace("\"storageBytes\"", "\"maxStorageBytes\": 50000000000, \"storageBytes\"");
        ClusterSettings settings = createCluster(stateJson).readState().settings();

        LongSummaryStatistics quotas = IntStream.range(7000, 8000)
                .mapToLong(port -> settings.getQuotaBytes("a.example:" + port))
                .summaryStatistics();

        assertThat(quotas.getMin()).isBetween(5_000_000_000L, 6_000_000_000L);
        assertThat(quotas.getAverage()).isBetween(26e9, 29e9);
        assertThat(quotas.getMax()).isBetween(49_000_000_000L, 50_000_000_000L);
    }

    @Test
    void errorsNameTheCause() throws IOException {
        assertThatIllegalArgumentException()
                .isThrownBy(new Cluster(directory, _ -> {})::stop)
                .withMessageContaining("holds no cluster");
        assertThatIllegalArgumentException()
                .isThrownBy(createCluster("{\"version\": 2}")::readState)
                .withMessageContaining("format version 2");
        assertThatIllegalArgumentException()
                .isThrownBy(createCluster("{")::readState)
                .withMessageContaining("malformed");
        Cluster cluster = createCluster(readFixture());
        assertThatIllegalArgumentException()
                .isThrownBy(() -> cluster.partition(List.of(0, 1)))
                .withMessageContaining("no node 1");
    }

    @Test
    void stopSparesAnUnrelatedProcessWithARecordedPid() throws Exception {
        Process unrelated = new ProcessBuilder("sleep", "600").start();
        try {
            Cluster cluster = createCluster(readFixture().replace("4711", Long.toString(unrelated.pid())));

            cluster.stop();

            assertThat(cluster.readState().getNode(0).crashed()).isTrue();
            assertThat(unrelated.waitFor(Duration.ofMillis(200))).isFalse();
        } finally {
            unrelated.destroyForcibly();
        }
    }

    @Test
    void partitionSeparatesOnlyPairsOnDifferentSides() throws IOException {
        ClusterState state = createCluster(readFixture()).readState();
        InetSocketAddress cutOff = Addresses.parse("127.0.0.1:7000");
        InetSocketAddress first = Addresses.parse("127.0.0.1:7001");
        InetSocketAddress second = Addresses.parse("127.0.0.1:7002");
        EmulatedNetwork network = new EmulatedNetwork(state);

        network.applyPartition(state);

        assertThat(network.areSeparated(cutOff, first)).isTrue();
        assertThat(network.areSeparated(first, cutOff)).isTrue();
        assertThat(network.areSeparated(first, second)).isFalse();
    }

    @Test
    void concurrentAllocatorsShareNoPort() throws IOException {
        // Together they take over a tenth of the blocks, so random choice alone would collide.
        try (PortAllocator first = new PortAllocator();
                PortAllocator second = new PortAllocator()) {
            assertThat(first.allocatePorts(2500, Set.of()))
                    .hasSize(2500)
                    .doesNotHaveDuplicates()
                    .doesNotContainAnyElementsOf(second.allocatePorts(2500, Set.of()));
        }
    }

    @Test
    void allocatorUsesEphemeralPortsOnlyIfNoOthersAreFree() throws IOException {
        try (PortAllocator allocator = new PortAllocator(new PortRange(16_384, 65_535))) {
            assertThat(allocator.allocatePorts(1000, Set.of())).allMatch(port -> port < 16_384);
        }
        try (PortAllocator allocator = new PortAllocator(new PortRange(1024, 65_535))) {
            assertThat(allocator.allocatePorts(100, Set.of())).hasSize(100);
        }
    }

    private Cluster createCluster(String stateJson) throws IOException {
        Files.writeString(directory.resolve("cluster.json"), stateJson);
        return new Cluster(directory, _ -> {});
    }

    private static String readFixture() throws IOException {
        try (InputStream input = ClusterFilesTest.class.getResourceAsStream("cluster-v1.json")) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
