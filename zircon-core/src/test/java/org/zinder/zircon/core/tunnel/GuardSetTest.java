package org.zinder.zircon.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.link.LinkFixture;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Contact;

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
}
