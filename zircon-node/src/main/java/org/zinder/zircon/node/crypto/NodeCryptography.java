package org.zinder.zircon.node.crypto;

import static java.nio.charset.StandardCharsets.US_ASCII;

import org.bouncycastle.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Cryptography;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.node.identity.Credentials;
import org.zinder.zircon.node.identity.SigningKey;

/** The cryptography of a real node. Its own methods are safe for any thread; what they return belongs to one thread. */
public final class NodeCryptography implements Cryptography {
    public static final int OFFER_SIZE_BYTES = TunnelHandshake.OFFER_SIZE_BYTES;
    public static final int ANSWER_SIZE_BYTES = TunnelHandshake.ANSWER_SIZE_BYTES;

    /** What sealing adds to the padded size of a tunnel message. */
    public static final int FRAME_OVERHEAD_BYTES = FrameCipher.OVERHEAD_BYTES;

    private static final byte[] STAMP_DOMAIN = "zircon 1 chunk stamp\0".getBytes(US_ASCII);

    private final Credentials credentials;

    public NodeCryptography(Credentials credentials) {
        this.credentials = credentials;
    }

    @Override
    public Handshake startHandshake() {
        return new TunnelHandshake(credentials);
    }

    @Override
    public @Nullable Acceptance acceptHandshake(Opaque offer) {
        return TunnelHandshake.accept(
                offer.getBytes(), credentials.getEncodedCertificate(), credentials.getSigningKey());
    }

    @Override
    public Opaque createStamp(ChunkKey key) {
        SigningKey stampKey = credentials
                .getStampSigningKey()
                .orElseThrow(() -> new IllegalStateException("only a publisher's invite holds the stamp key"));
        return Opaque.of(stampKey.sign(createStampMessage(key)));
    }

    @Override
    public boolean verifyStamp(ChunkKey key, Opaque stamp) {
        return credentials.getStampVerifyingKey().verify(createStampMessage(key), stamp.getBytes());
    }

    private static byte[] createStampMessage(ChunkKey key) {
        return Arrays.concatenate(STAMP_DOMAIN, key.toBytes());
    }
}
