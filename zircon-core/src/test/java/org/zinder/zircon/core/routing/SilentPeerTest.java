package org.zinder.zircon.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.host.NodeSettings;
import org.zinder.zircon.core.link.LinkFixture;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.support.Counters;

class SilentPeerTest {
    private static final Chunk CHUNK = Chunk.of(new byte[Chunk.SIZE_BYTES]);
    private static final Operation.Fetch FETCH = new Operation.Fetch(CHUNK.getKey());

    private final LinkFixture fixture = new LinkFixture();
    private final Router router = new Router(
            fixture.host,
            fixture.peers,
            () -> 16,
            new NodeSettings(fixture.peers.getSelf(), List.of(), 12),
            LinkFixture.createUnusedService(Destination.class),
            new Counters());
    private final List<Peer> peers = Stream.generate(() -> fixture.connect(fixture.addRemoteNode(Color.BLUE)))
            .limit(8)
            .toList();

    @Test
    void duplicateThatBypassesASilentPeerHasNoSurchargeIfALaterPeerIsAlive() {
        router.routeFromExit(FETCH, ColorSet.ALL, _ -> {});
        Peer slowPeer = findPendingPeer(List.of());
        runUntilNextAttempt();
        Peer silentPeer = findPendingPeer(List.of(slowPeer));
        slowPeer.onMessage(new Message.Response(0, FetchResult.RETRY_LATER));
        Peer livePeer = findPendingPeer(List.of(silentPeer));
        livePeer.onMessage(new Message.Accepted(0));
        runUntilNextAttempt();
        livePeer.onMessage(new Message.Response(0, new FetchResult.Found(CHUNK)));
        fixture.scheduler.runFor(Duration.ofSeconds(2));

        IntStream.range(0, DuplicateBudget.BURST).forEach(_ -> router.routeFromExit(FETCH, ColorSet.ALL, _ -> {}));
        runUntilNextAttempt();

        // Two duplicates took a token each, and only that of slowPeer has the surcharge of 3.
        assertThat(countPendingRequests() - DuplicateBudget.BURST)
                .as("duplicates that the remaining budget allowed")
                .isEqualTo(DuplicateBudget.BURST - 5);
    }

    private void runUntilNextAttempt() {
        int initialCount = countPendingRequests();
        for (int step = 0; step < 200 && countPendingRequests() == initialCount; step++) {
            fixture.scheduler.runFor(Duration.ofMillis(10));
        }
        assertThat(countPendingRequests()).isGreaterThan(initialCount);
    }

    private Peer findPendingPeer(List<Peer> excludedPeers) {
        return peers.stream()
                .filter(peer -> peer.getPendingRequestCount() > 0 && !excludedPeers.contains(peer))
                .findFirst()
                .orElseThrow();
    }

    private int countPendingRequests() {
        return peers.stream().mapToInt(Peer::getPendingRequestCount).sum();
    }
}
