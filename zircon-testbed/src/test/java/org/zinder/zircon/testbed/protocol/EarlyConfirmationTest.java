package org.zinder.zircon.testbed.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.testbed.audit.HostTap;
import org.zinder.zircon.testbed.audit.Interceptor;
import org.zinder.zircon.testbed.impairment.NatKind;
import org.zinder.zircon.testbed.impairment.NetworkProfile;
import org.zinder.zircon.testbed.impairment.NodeConditions;
import org.zinder.zircon.testbed.simulation.SimulatedChunk;
import org.zinder.zircon.testbed.simulation.SimulatedNetwork;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/** The confirmations that an interactive fetch starts before its first answer. Times are simulated. */
class EarlyConfirmationTest {
    /** With this delay no first answer arrives before the confirmations start. */
    private static final NodeConditions DISTANT_LINK =
            new NodeConditions(0, Duration.ofMillis(1_100).toNanos(), 2_500_000, 12_500_000, 0, 1, NatKind.NONE);

    @Test
    void nineteenOfTwentyAbsentKeysAreDeniedOnSlowLinks() {
        try (SimulatedNetwork network = Networks.startNetwork(1, NetworkProfile.MIXED, 100)) {
            network.runFor(Duration.ofMinutes(1));

            List<FetchResult> results = fetchAtEveryNode(network, 3, () -> drawAbsentKey(network));

            assertThat(results).hasSize(300);
            assertThat(Collections.frequency(results, FetchResult.NOT_FOUND)).isGreaterThanOrEqualTo(285);
        }
    }

    /** A forged denial is small, so on slow links it overtakes the chunks of the other requests. */
    @Test
    void lyingExitsOfOneColorHideNoChunkOnSlowLinks() {
        AtomicInteger lieCount = new AtomicInteger();
        Interceptor denial = new Interceptor() {
            @Override
            public TunnelMessage onSeal(TunnelMessage message) {
                boolean found = message instanceof TunnelMessage.Result(int _, FetchResult.Found _);
                lieCount.addAndGet(found ? 1 : 0);
                return found ? new TunnelMessage.Result(message.requestId(), FetchResult.NOT_FOUND) : message;
            }
        };
        try (SimulatedNetwork network = new SimulatedNetwork(4, NetworkProfile.MIXED)) {
            network.setHostWrapper(
                    (node, host) -> node.getMember().color().getIndex() == 0 ? HostTap.wrapHost(host, denial) : host);
            network.addNodes(48, Role.PUBLISHER);
            network.runFor(Duration.ofMinutes(2));
            ChunkKey key = Networks.saveChunks(network, network.getNodes().getFirst(), 1)
                    .getFirst();

            List<FetchResult> results = fetchAtEveryNode(network, 10, () -> key);

            assertThat(lieCount).hasValueGreaterThan(100);
            assertThat(results).hasSize(480).doesNotContain(FetchResult.NOT_FOUND);
            assertThat(results).filteredOn(FetchResult.Found.class::isInstance).hasSizeGreaterThan(460);
        }
    }

    @Test
    void onlySixteenOfManySlowFetchesStartConfirmationsEarly() {
        try (SimulatedNetwork network = Networks.startNetwork(2, NetworkProfile.REFERENCE, 24)) {
            List<ChunkKey> keys =
                    Networks.saveChunks(network, network.getNodes().getFirst(), 50);
            SimulatedNode reader = startDistantReader(network);
            List<FetchResult> results = new ArrayList<>();

            keys.forEach(key -> reader.getProtocolNode()
                    .getSharedSession()
                    .fetch(key, ChunkSession.Urgency.INTERACTIVE, results::add));
            network.runFor(Duration.ofSeconds(5));

            assertThat(results).hasSize(50).allMatch(FetchResult.Found.class::isInstance);
            assertThat(Networks.getStatus(reader).counters()).containsEntry("client_attempts", 50L + 2 * 16);
        }
    }

    @Test
    void cancelledFetchAndClosedSessionStartNoConfirmation() {
        try (SimulatedNetwork network = Networks.startNetwork(3, NetworkProfile.REFERENCE, 24)) {
            SimulatedNode reader = startDistantReader(network);
            ChunkSession session = reader.getProtocolNode().openSession();
            List<FetchResult> results = new ArrayList<>();
            session.fetch(drawAbsentKey(network), ChunkSession.Urgency.INTERACTIVE, results::add);
            Cancellable fetch = reader.getProtocolNode()
                    .getSharedSession()
                    .fetch(drawAbsentKey(network), ChunkSession.Urgency.INTERACTIVE, results::add);
            network.runFor(Duration.ofMillis(500));

            session.close();
            fetch.cancel();
            network.runFor(Duration.ofSeconds(10));

            assertThat(results).isEmpty();
            assertThat(Networks.getStatus(reader).counters()).containsEntry("client_attempts", 2L);
        }
    }

    private static List<FetchResult> fetchAtEveryNode(
            SimulatedNetwork network, int roundCount, Supplier<ChunkKey> keys) {
        List<FetchResult> results = new ArrayList<>();
        for (int round = 0; round < roundCount; round++) {
            for (SimulatedNode reader : network.getNodes()) {
                reader.getProtocolNode()
                        .getSharedSession()
                        .fetch(keys.get(), ChunkSession.Urgency.INTERACTIVE, results::add);
            }
            network.runFor(Duration.ofSeconds(5));
        }
        return results;
    }

    private static ChunkKey drawAbsentKey(SimulatedNetwork network) {
        return SimulatedChunk.createRandom(network.getRandom()).getKey();
    }

    private static SimulatedNode startDistantReader(SimulatedNetwork network) {
        SimulatedNode reader = network.createNode(Role.READER, DISTANT_LINK);
        reader.start();
        network.runUntilReady(Networks.JOIN_TIMEOUT);
        network.runFor(Duration.ofSeconds(30));
        return reader;
    }
}
