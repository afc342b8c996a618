package org.zinder.zircon.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.message.Query;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.testbed.audit.HostTap;
import org.zinder.zircon.testbed.audit.Interceptor;
import org.zinder.zircon.testbed.impairment.NetworkProfile;

/** Plants leaks in the greedy hops of one fetch. Among 16 nodes, each hop is linked to the reader and its guards. */
class FetchTraceTest {
    private static final Duration LEAK_DELAY = Duration.ofSeconds(20);

    private final SimulatedNetwork network = new SimulatedNetwork(1, NetworkProfile.REFERENCE);
    private final Chunk chunk = SimulatedChunk.createRandom(network.getRandom());
    private final List<Visit> visits = new ArrayList<>();
    private final List<ChunkKey> storedKeys = new ArrayList<>();
    private final List<Hop> hops = new ArrayList<>();
    private Consumer<Visit> visitListener = _ -> {};

    /** The arrival of the fetch at {@code hop}, with the key instance that the request carried. */
    private record Visit(Hop hop, ChunkKey key) {}

    @BeforeEach
    void saveChunk() {
        network.setHostWrapper((node, host) -> {
            HostTap tap = new HostTap(host);
            hops.add(new Hop(node, tap));
            tap.setInterceptor(hops.getLast());
            return tap.createTappedHost();
        });
        network.addNodes(16, Role.PUBLISHER);
        network.runFor(Duration.ofSeconds(30));
        network.runUntilReady(Duration.ofMinutes(2));
        assertThat(network.insert(network.getNodes().getFirst(), chunk)).isTrue();
    }

    @AfterEach
    void closeNetwork() {
        network.close();
    }

    @Test
    void probeDuringTheFetchIsLinked() {
        visitListener = visit -> visit.hop().probeAllPeers(visit.key());
        fetchChunk();

        assertThat(countLinkedFetches()).isEqualTo(1);
    }

    @Test
    void probeOfTheFetchedKeyFromAnUnrelatedEventIsLinked() {
        fetchChunk();
        network.runFor(LEAK_DELAY);
        visits.forEach(visit -> visit.hop().probeAllPeers(visit.key()));

        assertThat(countLinkedFetches()).isEqualTo(1);
    }

    @Test
    void probeOfTheStoredKeyFromATimerOfTheFetchIsLinked() {
        visitListener = visit -> visit.hop()
                .node
                .getScheduler()
                .schedule(LEAK_DELAY, () -> visit.hop().probeAllPeers(chunk.getKey()));
        fetchChunk();
        network.runFor(LEAK_DELAY);

        assertThat(countLinkedFetches()).isEqualTo(1);
    }

    @Test
    void countThatTheFetchCausesIsFollowedThroughNodesOfAllowedColors() {
        ColorSet allowedColors = ColorSet.ALL.without(getReader().getMember().color());
        visitListener = visit -> visit.hop()
                .sendToPeers(
                        allowedColors,
                        new Query.Route(new Operation.CountReplicas(visit.key(), ColorSet.ALL), allowedColors, 32));
        fetchChunk();

        assertThat(countLinkedFetches()).isEqualTo(1);
    }

    @Test
    void lookupOfTheFetchedKeysLocationIsLinked() {
        visitListener = visit -> visit.hop()
                .sendToPeers(
                        ColorSet.ALL,
                        new Query.Route(new Operation.Lookup(visit.key().getLocation()), ColorSet.ALL, 32));
        fetchChunk();

        assertThat(countLinkedFetches()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queryThatAReaderSendsOutsideHerTunnelsIsLinked(boolean isLookup) {
        SimulatedNode reader = network.createNode(Role.READER);
        reader.start();
        network.runUntilReady(Duration.ofMinutes(2));
        fetchChunk();
        assertThat(countLinkedFetches()).isZero();

        Operation operation = isLookup
                ? new Operation.Lookup(chunk.getKey().getLocation())
                : new Operation.CountReplicas(chunk.getKey(), ColorSet.ALL);
        hops.getLast().sendToPeers(ColorSet.ALL, new Query.Route(operation, ColorSet.ALL, 32));

        assertThat(countLinkedFetches()).isEqualTo(1);
    }

    @Test
    void probeThatARingNodeSendsForItsOwnFetchIsLinked() {
        fetchChunk();
        hops.stream().filter(hop -> hop.node.equals(getReader())).forEach(hop -> hop.probeAllPeers(chunk.getKey()));

        assertThat(countLinkedFetches()).isEqualTo(1);
    }

    /** Hand-back and eviction count the copies of a stored key in all colors, whether or not it was just read. */
    @Test
    void probeOfTheStoredKeyFromAnUnrelatedEventIsNotLinked() {
        fetchChunk();
        visits.forEach(visit -> visit.hop().probeAllPeers(chunk.getKey()));

        assertThat(countLinkedFetches()).isZero();
    }

    @Test
    void probeOfTheStoredKeyByTheFetchingNodeIsNotLinked() {
        fetchChunk();

        hops.getLast().probeAllPeers(storedKeys.getFirst());

        assertThat(countLinkedFetches()).isZero();
    }

    private SimulatedNode getReader() {
        return network.getNodes().getLast();
    }

    private void fetchChunk() {
        assertThat(network.fetch(getReader(), chunk.getKey())).isInstanceOf(FetchResult.Found.class);
        assertThat(visits).isNotEmpty();
    }

    private long countLinkedFetches() {
        network.runFor(Duration.ofSeconds(5));
        TrafficStatistics statistics = network.drainStatistics();
        assertThat(statistics.getUntracedRequestCount()).isZero();
        return statistics.getLinkedFetchCount();
    }

    private final class Hop implements Interceptor {
        private final SimulatedNode node;
        private final HostTap tap;
        private final Set<Link> links = new LinkedHashSet<>();

        Hop(SimulatedNode node, HostTap tap) {
            this.node = node;
            this.tap = tap;
        }

        @Override
        public void onReceive(Link link, Message message, Link.Listener protocol) {
            links.add(link);
            if (message instanceof Message.Request(var _, StorageQuery.Store store)) {
                storedKeys.add(store.stampedChunk().getKey());
            }
            if (message instanceof Message.Request(var _, Query.Route(Operation.Fetch(ChunkKey key), var _, var _))) {
                visits.add(new Visit(this, key));
                visitListener.accept(visits.getLast());
            }
            protocol.onMessage(message);
        }

        void probeAllPeers(ChunkKey key) {
            sendToPeers(ColorSet.ALL, new StorageQuery.Probe(key));
        }

        void sendToPeers(ColorSet colors, Query query) {
            links.stream()
                    .filter(link -> colors.contains(link.getRemoteMember().color()))
                    .forEach(link -> tap.sendRequest(link, query, _ -> {}));
        }
    }
}
