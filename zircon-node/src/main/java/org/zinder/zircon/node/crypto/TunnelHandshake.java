package org.zinder.zircon.node.crypto;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContext;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Cryptography.Acceptance;
import org.zinder.zircon.core.host.Cryptography.Established;
import org.zinder.zircon.core.host.Cryptography.Handshake;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.wire.Hello;
import org.zinder.zircon.core.wire.MalformedMessageException;
import org.zinder.zircon.node.identity.Credentials;

/**
 * One round trip of HPKE (RFC 9180) in base mode with the hybrid X-Wing KEM.
 *
 * <pre>
 * offer          = version, fresh public key
 * endorsed offer = offer, middle certificate, Sign(domain, offer, exit id)
 * answer         = encapsulation, Seal(exit certificate, Sign(domain, endorsed offer, encapsulation), endorsement, hello)
 * </pre>
 *
 * A relay that substitutes its own offer obtains signatures that are useless for the reader's offer. A relay that
 * endorses or answers the offer itself must present its own certificate, whose color the reader then checks.
 */
final class TunnelHandshake implements Handshake {
    private static final byte VERSION = 1;
    private static final int PUBLIC_KEY_SIZE_BYTES = 1216;
    private static final int ENCAPSULATION_SIZE_BYTES = 1120;

    static final int OFFER_SIZE_BYTES = 1 + PUBLIC_KEY_SIZE_BYTES;
    static final int ENDORSED_OFFER_SIZE_BYTES = OFFER_SIZE_BYTES + MemberProof.SIZE_BYTES;
    static final int ANSWER_SIZE_BYTES =
            ENCAPSULATION_SIZE_BYTES + 2 * MemberProof.SIZE_BYTES + Hello.SIZE_BYTES + FrameCipher.TAG_SIZE_BYTES;

    private static final byte[] HPKE_INFO = "zircon 1 tunnel".getBytes(US_ASCII);
    private static final byte[] MIDDLE_DOMAIN = "zircon 2 tunnel middle\0".getBytes(US_ASCII);
    private static final byte[] EXIT_DOMAIN = "zircon 2 tunnel exit\0".getBytes(US_ASCII);
    private static final byte[] READER_KEY_LABEL = "reader to exit".getBytes(US_ASCII);
    private static final byte[] EXIT_KEY_LABEL = "exit to reader".getBytes(US_ASCII);
    private static final byte[] NO_ASSOCIATED_DATA = {};

    private final Credentials credentials;
    private final byte[] offer;

    /** Null after success: a second cipher from the same answer would repeat the first one's nonces. */
    private @Nullable AsymmetricCipherKeyPair keyPair;

    TunnelHandshake(Credentials credentials) {
        HPKE hpke = createHpke();
        this.credentials = credentials;
        this.keyPair = hpke.generatePrivateKey();
        this.offer = Arrays.prepend(hpke.serializePublicKey(keyPair.getPublic()), VERSION);
    }

    /** The middle's side. */
    static byte[] endorse(byte[] offer, NodeId exit, Credentials middle) {
        return Arrays.concatenate(offer, MemberProof.create(middle, createMiddleTranscript(offer, exit)));
    }

    /** The exit's side. Returns null if {@code endorsedOffer} is malformed. Only the reader verifies the endorsement. */
    static @Nullable Acceptance accept(byte[] endorsedOffer, Credentials exit) {
        if (endorsedOffer.length != ENDORSED_OFFER_SIZE_BYTES || endorsedOffer[0] != VERSION) {
            return null;
        }
        HPKE hpke = createHpke();
        try {
            HPKEContextWithEncapsulation context = hpke.setupBaseS(
                    hpke.deserializePublicKey(Arrays.copyOfRange(endorsedOffer, 1, OFFER_SIZE_BYTES)), HPKE_INFO);
            byte[] encapsulation = context.getEncapsulation();
            byte[] exitProof = MemberProof.create(exit, createExitTranscript(endorsedOffer, encapsulation));
            byte[] endorsement = Arrays.copyOfRange(endorsedOffer, OFFER_SIZE_BYTES, ENDORSED_OFFER_SIZE_BYTES);
            byte[] sealedProof =
                    context.seal(NO_ASSOCIATED_DATA, Arrays.concatenate(exitProof, endorsement, Hello.LOCAL.encode()));
            return new Acceptance(
                    Opaque.of(Arrays.concatenate(encapsulation, sealedProof)),
                    exportCipher(context, EXIT_KEY_LABEL, READER_KEY_LABEL));
        } catch (InvalidCipherTextException | IllegalArgumentException | IllegalStateException e) {
            // The unchecked types report a non-canonical ML-KEM key and an X25519 point of small order.
            return null;
        }
    }

    @Override
    public Opaque getOffer() {
        return Opaque.of(offer);
    }

    @Override
    public @Nullable Established finish(Opaque answer) {
        if (keyPair == null || answer.getSizeBytes() != ANSWER_SIZE_BYTES) {
            return null;
        }
        byte[] encapsulation = Arrays.copyOf(answer.getBytes(), ENCAPSULATION_SIZE_BYTES);
        byte[] sealedProof = Arrays.copyOfRange(answer.getBytes(), ENCAPSULATION_SIZE_BYTES, ANSWER_SIZE_BYTES);
        try {
            HPKEContext context = createHpke().setupBaseR(encapsulation, keyPair, HPKE_INFO);
            byte[] proof = context.open(NO_ASSOCIATED_DATA, sealedProof);
            byte[] endorsement = Arrays.copyOfRange(proof, MemberProof.SIZE_BYTES, 2 * MemberProof.SIZE_BYTES);
            Member exit = MemberProof.verify(
                    credentials,
                    createExitTranscript(Arrays.concatenate(offer, endorsement), encapsulation),
                    Arrays.copyOf(proof, MemberProof.SIZE_BYTES));
            Hello protocol =
                    Hello.LOCAL.negotiate(Hello.decode(ByteBuffer.wrap(proof).position(2 * MemberProof.SIZE_BYTES)));
            if (exit == null
                    || protocol == null
                    || !(MemberProof.verify(credentials, createMiddleTranscript(offer, exit.id()), endorsement)
                            instanceof Member middle)) {
                return null;
            }
            keyPair = null;
            return new Established(middle, exit, protocol, exportCipher(context, READER_KEY_LABEL, EXIT_KEY_LABEL));
        } catch (InvalidCipherTextException
                | MalformedMessageException
                | IllegalArgumentException
                | IllegalStateException e) {
            return null;
        }
    }

    /** An {@link HPKE} object holds mutable digests, so handshakes cannot share one. */
    static HPKE createHpke() {
        return new HPKE(HPKE.mode_base, HPKE.kem_X_WING, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM256);
    }

    private static byte[] createMiddleTranscript(byte[] offer, NodeId exit) {
        return Arrays.concatenate(
                MIDDLE_DOMAIN, offer, Pack.longToBigEndian(new long[] {exit.location(), exit.suffix()}));
    }

    private static byte[] createExitTranscript(byte[] endorsedOffer, byte[] encapsulation) {
        return Arrays.concatenate(EXIT_DOMAIN, endorsedOffer, encapsulation);
    }

    private static FrameCipher exportCipher(HPKEContext context, byte[] sendLabel, byte[] receiveLabel) {
        return new FrameCipher(
                context.export(sendLabel, FrameCipher.KEY_SIZE_BYTES),
                context.export(receiveLabel, FrameCipher.KEY_SIZE_BYTES));
    }
}
