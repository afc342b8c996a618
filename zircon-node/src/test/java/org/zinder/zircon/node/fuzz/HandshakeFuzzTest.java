package org.zinder.zircon.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.zinder.zircon.core.host.Cryptography;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.node.crypto.NodeCryptography;

/** An input of an offer's size goes to an exit. Any other is an answer to an offer that no exit has seen. */
class HandshakeFuzzTest implements FuzzTarget {
    private final Cryptography cryptography =
            new NodeCryptography(Fixtures.readInvite().getCredentials());
    private final Cryptography.Handshake unansweredHandshake = cryptography.startHandshake();

    @Override
    public List<byte[]> createSeeds() {
        return List.of(cryptography
                .endorseOffer(cryptography.startHandshake().getOffer(), new NodeId(1, 2))
                .getBytes());
    }

    @Override
    public boolean checkInput(byte[] input) {
        if (input.length != NodeCryptography.ENDORSED_OFFER_SIZE_BYTES) {
            assertThat(cryptography.acceptHandshake(Opaque.of(input))).isNull();
            assertThat(unansweredHandshake.finish(Opaque.of(Arrays.copyOf(input, NodeCryptography.ANSWER_SIZE_BYTES))))
                    .isNull();
            return false;
        }
        Cryptography.Acceptance acceptance = cryptography.acceptHandshake(Opaque.of(input));
        if (acceptance == null) {
            return false;
        }
        assertThat(acceptance.answer().getSizeBytes()).isEqualTo(NodeCryptography.ANSWER_SIZE_BYTES);
        assertThat(acceptance
                        .cipher()
                        .open(Opaque.of(Arrays.copyOf(
                                input, TunnelMessage.SMALL_SIZE_BYTES + NodeCryptography.FRAME_OVERHEAD_BYTES))))
                .isNull();
        return true;
    }
}
