package org.zinder.zircon.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.link.LinkFixture;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.message.PeerStatus.Interest;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.NodeId;

class GuardSetTest {
    private final LinkFixture fixture = new LinkFixture();

    @Test
    void savedGuardOfAnotherColorIsDiscarded() {
        Contact ownColorGuard = fixture.addRemoteNode(Color.RED);
        GuardSet guards = new GuardSet(fixture.host, fixture.peers, fixture.dialer, _ -> {}, () -> {});

        guards.start(List.of(fixture.addRemoteNode(Color.BLUE), ownColorGuard));
        fixture.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(guards.listLinked()).map(Peer::getContact).containsExactly(ownColorGuard);
    }

    @Test
    void guardsThatHaveAllLeftAreReplacedWithoutALongBackoff() {
        fixture.connect(fixture.addRemoteNode(Color.BLUE)).hold(Interest.ROUTING);
        List<Contact> departed = IntStream.range(0, GuardSet.TARGET_COUNT)
                .mapToObj(index -> new Contact(
                        new NodeId(index, 1), Color.RED, LinkFixture.createAddress(1_000 + index), 1, false))
                .toList();
        Directory directory = callback ->
                fixture.scheduler.schedule(0, () -> callback.accept(List.of(fixture.addRemoteNode(Color.RED))));
        GuardSet guards = new GuardSet(fixture.host, fixture.peers, fixture.dialer, directory, () -> {});

        guards.start(departed);
        fixture.scheduler.runFor(Duration.ofSeconds(3));

        assertThat(guards.listLinked()).hasSize(GuardSet.TARGET_COUNT);
    }
}
