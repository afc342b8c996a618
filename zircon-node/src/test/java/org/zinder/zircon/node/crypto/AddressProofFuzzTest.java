package org.zinder.zircon.node.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.node.fuzz.Fixtures;
import org.zinder.zircon.node.fuzz.FuzzTarget;
import org.zinder.zircon.node.identity.Invite;

class AddressProofFuzzTest implements FuzzTarget {
    private static final InetSocketAddress ADDRESS = new InetSocketAddress(InetAddress.getLoopbackAddress(), 7000);

    private final Invite invite = Fixtures.readInvite();
    private final Member member = invite.getMember();
    private final NodeCryptography cryptography = new NodeCryptography(invite.getCredentials());
    private final Opaque proof = cryptography.signAddress(ADDRESS);

    @Override
    public List<byte[]> createSeeds() {
        return List.of(proof.getBytes().clone());
    }

    @Override
    public boolean checkInput(byte[] input) {
        boolean verified =
                cryptography.verifyAddress(createContact(member.id(), member.color(), ADDRESS), Opaque.of(input));
        assertThat(verified).isEqualTo(Opaque.of(input).equals(proof));
        return verified;
    }

    @Test
    void proofCoversTheIdTheColorTheHostAndThePort() {
        assertThat(List.of(
                        createContact(new NodeId(1, 2), member.color(), ADDRESS),
                        createContact(member.id(), Color.YELLOW, ADDRESS),
                        createContact(
                                member.id(),
                                member.color(),
                                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), 7000)),
                        createContact(member.id(), member.color(), new InetSocketAddress(ADDRESS.getAddress(), 7001))))
                .noneMatch(contact -> cryptography.verifyAddress(contact, proof));
    }

    private static Contact createContact(NodeId id, Color color, InetSocketAddress address) {
        return new Contact(id, color, address, 1, false);
    }
}
