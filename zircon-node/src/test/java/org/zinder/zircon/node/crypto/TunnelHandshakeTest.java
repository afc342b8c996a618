package org.zinder.zircon.node.crypto;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.host.Cryptography.Acceptance;
import org.zinder.zircon.core.host.Cryptography.Established;
import org.zinder.zircon.core.host.Cryptography.Handshake;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.wire.Hello;
import org.zinder.zircon.node.identity.Authority;
import org.zinder.zircon.node.identity.Credentials;
import org.zinder.zircon.node.identity.ForgedCredentials;

class TunnelHandshakeTest {
    private static final byte[] HPKE_INFO = "zircon 1 tunnel".getBytes(US_ASCII);
    private static final int ENCAPSULATION_SIZE_BYTES = 1120;

    private final Authority authority = createAuthority();
    private final NodeCryptography reader = new NodeCryptography(mintCredentials(Role.READER));
    private final Credentials exit = mintCredentials(Role.VOLUNTEER);
    private final Credentials middle = mintCredentials(Role.VOLUNTEER);
    private final Handshake handshake = reader.startHandshake();

    @ParameterizedTest
    @EnumSource(names = {"VOLUNTEER", "PUBLISHER"})
    void readerLearnsTheExitAndBothDirectionsCarryMessages(Role role) {
        Credentials credentials = mintCredentials(role);
        Acceptance acceptance = acceptOffer(credentials, handshake.getOffer());
        Established established = handshake.finish(acceptance.answer());

        assertThat(handshake.getOffer().getSizeBytes()).isEqualTo(NodeCryptography.OFFER_SIZE_BYTES);
        assertThat(acceptance.answer().getSizeBytes()).isEqualTo(NodeCryptography.ANSWER_SIZE_BYTES);
        assertThat(established.middle()).isEqualTo(middle.getMember());
        assertThat(established.exit()).isEqualTo(credentials.getMember());
        assertThat(established.protocol()).isEqualTo(Hello.LOCAL);
        TunnelMessage probe = new TunnelMessage.Probe(7);
        TunnelMessage receipt = new TunnelMessage.Receipt(7);
        assertThat(acceptance.cipher().open(established.cipher().seal(probe))).isEqualTo(probe);
        assertThat(established.cipher().open(acceptance.cipher().seal(receipt))).isEqualTo(receipt);
        assertThat(established.cipher().open(established.cipher().seal(probe)))
                .as("reflected frame")
                .isNull();
    }

    @Test
    void offersAreFreshAndTheAnswerHidesTheCertificate() {
        assertThat(reader.startHandshake().getOffer()).isNotEqualTo(handshake.getOffer());
        assertThat(new String(acceptOffer(exit, handshake.getOffer()).answer().getBytes(), ISO_8859_1))
                .doesNotContain("zircon");
    }

    @Test
    void readerInviteCannotBeTheExit() {
        assertThat(handshake.finish(acceptOffer(mintCredentials(Role.READER), handshake.getOffer())
                        .answer()))
                .isNull();
    }

    @Test
    void exitOfAnotherNetworkIsRefused() {
        Credentials foreign = createAuthority().mintInvite(Role.VOLUNTEER).getCredentials();
        assertThat(handshake.finish(acceptOffer(foreign, handshake.getOffer()).answer()))
                .isNull();
    }

    @Test
    void relayCannotPresentTheCertificateOfAnotherMember() {
        Acceptance forged = acceptOffer(
                ForgedCredentials.copyCertificate(exit, mintCredentials(Role.VOLUNTEER)), handshake.getOffer());
        assertThat(handshake.finish(forged.answer())).isNull();
    }

    @Test
    void exitNeedsARingNodesEndorsementOfItselfAndOfThisOffer() {
        Opaque offer = handshake.getOffer();
        byte[] ofAnotherOffer =
                endorseOffer(middle, reader.startHandshake().getOffer(), exit).getBytes();
        System.arraycopy(offer.getBytes(), 0, ofAnotherOffer, 0, offer.getSizeBytes());
        NodeCryptography exitCryptography = new NodeCryptography(exit);

        assertThat(exitCryptography.acceptHandshake(offer)).isNull();
        assertThat(List.of(
                        Opaque.of(ofAnotherOffer),
                        endorseOffer(middle, offer, mintCredentials(Role.VOLUNTEER)),
                        endorseOffer(mintCredentials(Role.READER), offer, exit),
                        endorseOffer(
                                createAuthority().mintInvite(Role.VOLUNTEER).getCredentials(), offer, exit)))
                .allMatch(endorsed -> handshake.finish(
                                exitCryptography.acceptHandshake(endorsed).answer())
                        == null);
    }

    @Test
    void answerToAnotherOfferIsRefused() {
        assertThat(handshake.finish(
                        acceptOffer(exit, reader.startHandshake().getOffer()).answer()))
                .isNull();
    }

    @Test
    void relayThatSubstitutesTheOfferCannotForwardTheProof() throws Exception {
        HPKE hpke = TunnelHandshake.createHpke();
        AsymmetricCipherKeyPair relayKeys = hpke.generatePrivateKey();
        byte[] relayOffer = Arrays.prepend(hpke.serializePublicKey(relayKeys.getPublic()), (byte) 1);
        byte[] answer = acceptOffer(exit, Opaque.of(relayOffer)).answer().getBytes();
        byte[] proof = hpke.setupBaseR(Arrays.copyOf(answer, ENCAPSULATION_SIZE_BYTES), relayKeys, HPKE_INFO)
                .open(new byte[0], Arrays.copyOfRange(answer, ENCAPSULATION_SIZE_BYTES, answer.length));
        assertThat(proof).startsWith(exit.getEncodedCertificate());

        byte[] offer = handshake.getOffer().getBytes();
        HPKEContextWithEncapsulation context =
                hpke.setupBaseS(hpke.deserializePublicKey(Arrays.copyOfRange(offer, 1, offer.length)), HPKE_INFO);
        byte[] resealed = Arrays.concatenate(context.getEncapsulation(), context.seal(new byte[0], proof));

        assertThat(resealed).hasSize(NodeCryptography.ANSWER_SIZE_BYTES);
        assertThat(handshake.finish(Opaque.of(resealed))).isNull();
    }

    @Test
    void modifiedAnswersAreRefusedAndDoNotSpoilTheHandshake() {
        Opaque answer = acceptOffer(exit, handshake.getOffer()).answer();
        for (int index = 0; index < answer.getSizeBytes(); index += 11) {
            byte[] modified = answer.getBytes().clone();
            modified[index] ^= 1;
            assertThat(handshake.finish(Opaque.of(modified)))
                    .as("byte %d", index)
                    .isNull();
        }
        assertThat(handshake.finish(Opaque.of(new byte[NodeCryptography.ANSWER_SIZE_BYTES])))
                .isNull();
        assertThat(handshake.finish(Opaque.of(new byte[0]))).isNull();
        assertThat(handshake.finish(answer)).isNotNull();
    }

    @Test
    void replayedAnswerGivesNoSecondCipher() {
        Opaque answer = acceptOffer(exit, handshake.getOffer()).answer();
        assertThat(handshake.finish(answer)).isNotNull();
        assertThat(handshake.finish(answer)).isNull();
    }

    @Test
    void replayedOfferGivesUnrelatedKeys() {
        Established established =
                handshake.finish(acceptOffer(exit, handshake.getOffer()).answer());
        Acceptance replayed = acceptOffer(exit, handshake.getOffer());
        assertThat(replayed.cipher().open(established.cipher().seal(new TunnelMessage.Probe(1))))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(bytes = {0, -1})
    void offerWithAnInvalidPublicKeyIsRefused(byte fillValue) {
        byte[] offer = new byte[NodeCryptography.OFFER_SIZE_BYTES];
        Arrays.fill(offer, fillValue);
        offer[0] = 1;
        assertThat(acceptOffer(exit, Opaque.of(offer))).isNull();
    }

    @Test
    void offerOfAnotherVersionOrSizeIsRefused() {
        byte[] offer = handshake.getOffer().getBytes().clone();
        assertThat(acceptOffer(exit, Opaque.of(Arrays.append(offer, (byte) 0)))).isNull();
        assertThat(acceptOffer(exit, Opaque.of(new byte[0]))).isNull();
        offer[0] = 2;
        assertThat(acceptOffer(exit, Opaque.of(offer))).isNull();
    }

    static Authority createAuthority() {
        return Authority.createInMemory(List.of(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 7000)), 12);
    }

    private Credentials mintCredentials(Role role) {
        return authority.mintInvite(role).getCredentials();
    }

    private Acceptance acceptOffer(Credentials credentials, Opaque offer) {
        return new NodeCryptography(credentials).acceptHandshake(endorseOffer(middle, offer, credentials));
    }

    private static Opaque endorseOffer(Credentials endorser, Opaque offer, Credentials endorsedExit) {
        return new NodeCryptography(endorser)
                .endorseOffer(offer, endorsedExit.getMember().id());
    }
}
