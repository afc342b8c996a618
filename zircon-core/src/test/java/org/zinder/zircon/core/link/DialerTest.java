package org.zinder.zircon.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.NodeId;

class DialerTest {
    private final LinkFixture fixture = new LinkFixture();

    @Test
    void falseContactWithTheAddressOfAPeerDoesNotReplaceItsLink() {
        Contact contact = fixture.addRemoteNode(Color.BLUE);
        Peer peer = fixture.connect(contact);

        Contact falseContact = new Contact(new NodeId(7, 7), Color.BLUE, contact.address(), 0, false);

        assertThat(fixture.tryConnect(falseContact)).isNull();
        assertThat(fixture.peers.getPeers()).containsExactly(peer);
    }
}
