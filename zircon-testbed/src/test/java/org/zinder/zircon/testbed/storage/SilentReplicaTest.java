package org.zinder.zircon.testbed.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.StorageAnswer.KeyState;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.SignedChunk;
import org.zinder.zircon.testbed.audit.HostTap;
import org.zinder.zircon.testbed.audit.Interceptor;
import org.zinder.zircon.testbed.simulation.SimulatedCryptography;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/** A replica that does not answer a {@code Store} has not refused it, and must not hide the chunk. */
class SilentReplicaTest {
    private static final Set<Color> FAULTY_COLORS = Set.of(Color.GREEN, Color.BLUE);
    private static final Duration STALL_DURATION = Duration.ofSeconds(35);

    private final Map<SimulatedNode, HostTap> tapByNode = new HashMap<>();
    private final Map<List<Member>, Link> linkByEndpoints = new HashMap<>();

    private Archive createArchive() {
        Archive archive = new Archive(1, 24, network -> {
            network.useSingleShard();
            network.setHostWrapper((node, host) -> {
                HostTap tap = new HostTap(host);
                tap.setInterceptor(new Interceptor() {
                    @Override
                    public Message onSend(Link link, Message message) {
                        linkByEndpoints.put(List.of(node.getMember(), link.getRemoteMember()), link);
                        return message;
                    }
                });
                tapByNode.put(node, tap);
                return tap.createTappedHost();
            });
        });
        archive.network.runFor(Duration.ofSeconds(90));
        return archive;
    }

    private HostTap getTap(SimulatedNode node) {
        return Objects.requireNonNull(tapByNode.get(node));
    }

    private static List<SimulatedNode> listFaultyReplicas(Archive archive, ChunkKey key) {
        return archive.listReplicaSet(key).stream()
                .filter(node -> FAULTY_COLORS.contains(node.getMember().color()))
                .toList();
    }

    @Test
    void insertIsRefusedWhileStoresTimeOutInTwoColors() {
        try (Archive archive = createArchive()) {
            Chunk chunk = archive.createChunk();
            List<SimulatedNode> replicas = listFaultyReplicas(archive, chunk.getKey());
            Interceptor storeFilter = new Interceptor() {
                @Override
                public void onReceive(Link link, Message message, Link.Listener protocol) {
                    if (!(message instanceof Message.Request(int _, StorageQuery.Store _))) {
                        protocol.onMessage(message);
                    }
                }
            };
            replicas.forEach(node -> getTap(node).setInterceptor(storeFilter));

            assertThat(archive.network.insert(archive.drawNode(), chunk)).isFalse();

            replicas.forEach(node -> getTap(node).setInterceptor(Interceptor.NONE));
            assertThat(archive.network.insert(archive.drawNode(), chunk)).isTrue();
        }
    }

    @Test
    void insertSucceedsWhileReplicasOfTwoColorsRefuseIt() {
        try (Archive archive = createArchive()) {
            Chunk chunk = archive.createChunk();
            listFaultyReplicas(archive, chunk.getKey())
                    .forEach(node -> node.getChunkStore().setFailingWrites(true));

            assertThat(archive.network.insert(archive.drawNode(), chunk)).isTrue();

            assertThat(archive.drawNodes(8))
                    .map(node -> archive.network.fetch(node, chunk.getKey()))
                    .doesNotContain(FetchResult.NOT_FOUND);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaAbstainsWhileItWritesTheChunk(boolean isSeriesQuery) {
        try (Archive archive = createArchive()) {
            byte[] salt = new byte[SignedChunk.SALT_BYTES];
            SignedChunk chunk = SignedChunk.sign(new byte[32], salt, 0, new byte[SignedChunk.PAYLOAD_BYTES]);
            byte[] publicKey = Arrays.copyOfRange(chunk.getRecord(), Long.BYTES, Long.BYTES + 32);
            ChunkKey seriesKey = SignedChunk.computeSeriesKey(SignedChunk.computeSignerId(publicKey), salt);
            StorageQuery query = isSeriesQuery
                    ? new StorageQuery.ReadNewer(seriesKey, SignedChunk.NO_VERSION)
                    : new StorageQuery.Probe(chunk.getKey());
            SimulatedNode replica = archive.listReplicaSet(seriesKey).getFirst();
            SimulatedNode sender = archive.listReplicaSet(seriesKey).getLast();
            HostTap tap = getTap(sender);
            Link link = Objects.requireNonNull(linkByEndpoints.get(List.of(sender.getMember(), replica.getMember())));
            Supplier<Answer> sendQuery =
                    () -> archive.network.runRequest(callback -> tap.sendRequest(link, query, callback));
            assertThat(sendQuery.get()).isEqualTo(KeyState.DENIED);

            replica.getChunkStore().attach(new StalledScheduler(replica.getScheduler()));
            tap.sendRequest(link, new StorageQuery.Store(SimulatedCryptography.stampChunk(chunk)), _ -> {});
            archive.network.runFor(Duration.ofSeconds(2));
            replica.getChunkStore().attach(replica.getScheduler());

            assertThat(sendQuery.get()).isEqualTo(KeyState.UNKNOWN);

            archive.network.runFor(STALL_DURATION);
            assertThat(sendQuery.get()).isEqualTo(isSeriesQuery ? new FetchResult.Found(chunk) : KeyState.COMMITTED);
        }
    }

    /** Delays each operation that a store begins while it is attached to this scheduler. */
    private record StalledScheduler(Scheduler delegate) implements Scheduler {
        @Override
        public long getNanoTime() {
            return delegate.getNanoTime();
        }

        @Override
        public Cancellable schedule(long delayNanos, Runnable task) {
            return delegate.schedule(STALL_DURATION.plusNanos(delayNanos), task);
        }
    }
}
