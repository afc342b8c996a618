package org.zinder.zircon.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.host.NodeSettings;
import org.zinder.zircon.core.link.LinkFixture;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.StampedChunk;
import org.zinder.zircon.core.support.Counters;

class RouterTest {
    private static final Operation.Insert INSERT = new Operation.Insert(
            new StampedChunk(Chunk.of(new byte[Chunk.SIZE_BYTES]), Opaque.of(new byte[StampedChunk.STAMP_SIZE_BYTES])));

    private final LinkFixture fixture = new LinkFixture();
    private final Router router = new Router(
            fixture.host,
            fixture.peers,
            () -> 16,
            new NodeSettings(fixture.peers.getSelf(), List.of(), 12),
            LinkFixture.createUnusedService(Destination.class),
            new Counters());

    @Test
    void exitRetainsABoundedNumberOfInsertsForASilentPeer() {
        Peer silentPeer = fixture.connect(fixture.addRemoteNode(Color.BLUE));
        List<Answer> answers = new ArrayList<>();
        for (int count = 0; count < Forwarder.MAX_OPEN_INSERTS + 3; count++) {
            router.routeFromExit(INSERT, ColorSet.ALL, answers::add);
        }
        assertThat(answers).hasSize(3).containsOnly(FetchResult.RETRY_LATER);

        fixture.scheduler.runFor(Duration.ofMinutes(1));
        silentPeer.onMessage(new Message.Accepted(0));
        router.routeFromExit(INSERT, ColorSet.ALL, answers::add);

        assertThat(silentPeer.getPendingRequestCount()).isOne();
    }

    @Test
    void laggingHostWaitsLongerBeforeItReroutesAFetch() {
        List<Peer> silentPeers = connectSilentPeers();
        fixture.setLag(Duration.ofMillis(100));
        router.routeFromExit(
                new Operation.Fetch(Chunk.of(new byte[Chunk.SIZE_BYTES]).getKey()), ColorSet.ALL, _ -> {});

        fixture.scheduler.runFor(Duration.ofMillis(500));
        assertThat(countPendingRequests(silentPeers)).isOne();
        assertThat(silentPeers).noneMatch(Peer::isSuspected);

        fixture.scheduler.runFor(Duration.ofMillis(200));
        assertThat(countPendingRequests(silentPeers)).isEqualTo(2);
    }

    @Test
    void overloadedHostKeepsOneAttemptOfALookupOpen() {
        List<Peer> silentPeers = connectSilentPeers();
        fixture.setLag(Duration.ofMillis(200));
        router.lookUp(1, _ -> {});

        fixture.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(countPendingRequests(silentPeers)).isOne();

        silentPeers.stream().filter(Peer::isSuspected).toList().forEach(Peer::close);
        assertThat(countPendingRequests(silentPeers)).isOne();
    }

    @Test
    void idleHostReroutesALookupWhileTheFirstAttemptStaysOpen() {
        List<Peer> silentPeers = connectSilentPeers();
        router.lookUp(1, _ -> {});

        fixture.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(countPendingRequests(silentPeers)).isGreaterThanOrEqualTo(silentPeers.size());
    }

    @Test
    void refusedRerouteLeavesTheDuplicateBudget() {
        List<Peer> silentPeers = connectSilentPeers();
        int lookupCount = 150;
        IntStream.range(0, lookupCount).forEach(_ -> router.lookUp(1, _ -> {}));
        for (int requestId = 0; requestId < lookupCount; requestId++) {
            Message refusal = new Message.Response(requestId, FetchResult.RETRY_LATER);
            silentPeers.forEach(peer -> peer.onMessage(refusal));
        }
        Operation.Fetch fetch = new Operation.Fetch(INSERT.key());
        IntStream.range(0, DuplicateBudget.BURST).forEach(_ -> router.routeFromExit(fetch, ColorSet.ALL, _ -> {}));
        fixture.scheduler.runFor(Duration.ofSeconds(5));
        silentPeers.forEach(peer -> peer.onMessage(new Message.Accepted(-1)));
        List<Answer> answers = new ArrayList<>();

        router.routeFromExit(fetch, ColorSet.ALL, answers::add);
        fixture.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(answers).as("the answer after a duplicate to each peer").containsExactly(FetchResult.RETRY_LATER);
    }

    @Test
    void repeatedLookupsStayWithinTheDuplicateBudget() {
        List<Peer> silentPeers = connectSilentPeers();
        int lookupCount = 50;
        IntStream.range(0, lookupCount).forEach(_ -> router.lookUp(1, _ -> {}));

        fixture.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(countPendingRequests(silentPeers)).isLessThanOrEqualTo(lookupCount + DuplicateBudget.BURST);
    }

    private List<Peer> connectSilentPeers() {
        return Stream.generate(() -> fixture.connect(fixture.addRemoteNode(Color.BLUE)))
                .limit(3)
                .toList();
    }

    private static int countPendingRequests(List<Peer> peers) {
        return peers.stream().mapToInt(Peer::getPendingRequestCount).sum();
    }
}
