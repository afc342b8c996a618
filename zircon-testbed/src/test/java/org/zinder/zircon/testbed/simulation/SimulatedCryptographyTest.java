package org.zinder.zircon.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.host.Cryptography;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.testbed.impairment.NetworkProfile;

class SimulatedCryptographyTest {
    private static final TunnelMessage MESSAGE = new TunnelMessage.Probe(1);

    private final SimulatedNetwork network = new SimulatedNetwork(1, NetworkProfile.REFERENCE);
    private final Map<Cryptography, NodeId> idByCryptography = new HashMap<>();
    private final Cryptography middle = createCryptography(Role.VOLUNTEER);
    private final Cryptography reader = createCryptography(Role.READER);
    private final Cryptography exit = createCryptography(Role.VOLUNTEER);

    @Test
    void frameOpensOnceAndOnlyAtTheOtherEndOfItsChannel() {
        Cryptography.Handshake handshake = reader.startHandshake();
        Cryptography.Acceptance acceptance = acceptOffer(exit, handshake.getOffer());
        Cryptography.Acceptance relay = acceptOffer(createCryptography(Role.VOLUNTEER), handshake.getOffer());
        Cryptography.TunnelCipher readerCipher =
                handshake.finish(acceptance.answer()).cipher();

        Opaque frame = readerCipher.seal(MESSAGE);

        assertThat(relay.cipher().open(frame)).isNull();
        assertThat(readerCipher.open(frame)).isNull();
        assertThat(acceptance.cipher().open(frame)).isEqualTo(MESSAGE);
        assertThat(acceptance.cipher().open(frame)).isNull();
    }

    @Test
    void handshakeRejectsAnotherOffersAnswerAndReaderAsExit() {
        Cryptography.Handshake handshake = reader.startHandshake();

        assertThat(handshake.finish(
                        acceptOffer(exit, reader.startHandshake().getOffer()).answer()))
                .isNull();
        assertThat(handshake.finish(acceptOffer(reader, handshake.getOffer()).answer()))
                .isNull();
    }

    @Test
    void stampNeedsPublisherAndFitsOneKey() {
        ChunkKey key = new ChunkKey(1, 2, 3, 4);
        Opaque stamp = createCryptography(Role.PUBLISHER).createStamp(key);

        assertThat(exit.verifyStamp(key, stamp)).isTrue();
        assertThat(exit.verifyStamp(new ChunkKey(1, 2, 3, 5), stamp)).isFalse();
        assertThatThrownBy(() -> exit.createStamp(key)).isInstanceOf(IllegalStateException.class);
    }

    private Cryptography createCryptography(Role role) {
        SimulatedNode node = network.createNode(role);
        Cryptography cryptography = node.startHost().cryptography();
        idByCryptography.put(cryptography, node.getMember().id());
        return cryptography;
    }

    private Cryptography.Acceptance acceptOffer(Cryptography acceptor, Opaque offer) {
        return acceptor.acceptHandshake(middle.endorseOffer(offer, idByCryptography.get(acceptor)));
    }
}
