package org.zinder.zircon.core.ring;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinder.zircon.core.host.Cryptography;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.link.LinkFixture;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.message.ContactNotice;
import org.zinder.zircon.core.message.PeerStatus;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.SizeHistory;

/** Three peers at one IP address agree on this node's address. */
class OwnContactTest {
    private final LinkFixture fixture = new LinkFixture();

    @Test
    void nodesOfOneMachineConfirmEachOther() {
        assertThat(isSigned(LinkFixture.createAddress(fixture.host.transport().getLocalPort())))
                .isTrue();
    }

    @Test
    void joinersThatOneMemberForwardsDoNotConfirmItsAddress() {
        assertThat(isSigned(LinkFixture.createAddress(20_000))).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "a forwarder's second IP address looks like that of the joiner's own router",
            withExceptions = AssertionError.class)
    void joinersThatOneMemberForwardsDoNotConfirmItsSecondAddress() {
        assertThat(isSigned(new InetSocketAddress(InetAddress.ofLiteral("192.0.2.1"), 20_000)))
                .isFalse();
    }

    private boolean isSigned(InetSocketAddress observedAddress) {
        Host host = fixture.host;
        Cryptography signer = (Cryptography) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Cryptography.class}, (_, _, _) -> Opaque.of(new byte[1]));
        OwnContact ownContact = new OwnContact(
                new Host(
                        host.scheduler(),
                        host.random(),
                        host.transport(),
                        signer,
                        host.chunkStore(),
                        host.stateStore()),
                fixture.peers);
        for (int count = 0; count < 3; count++) {
            Peer peer = fixture.connect(fixture.addRemoteNode(Color.BLUE));
            peer.onMessage(new PeerStatus(
                    1,
                    PeerStatus.Interest.ROUTING,
                    PeerStatus.Reachability.DIRECT,
                    observedAddress,
                    1,
                    0,
                    SizeHistory.UNKNOWN,
                    0));
            peer.onMessage(new ContactNotice(peer.getRemoteAddress(), null, 0));
            ownContact.onPeerChanged(peer);
        }
        fixture.scheduler.runFor(Duration.ofSeconds(1));
        return ownContact.getNotice().addressProof() != null;
    }
}
