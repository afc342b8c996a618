package org.zinder.zircon.node.crypto;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Cryptography.TunnelCipher;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.wire.MalformedMessageException;
import org.zinder.zircon.core.wire.TunnelMessageCodec;

/**
 * AES-256-GCM frames: an 8-byte counter, the ciphertext and the tag. The counter is the nonce and travels explicitly,
 * since frames may be lost or reordered. Each direction has its own key.
 */
final class FrameCipher implements TunnelCipher {
    static final int KEY_SIZE_BYTES = 32;
    static final int TAG_SIZE_BYTES = 16;
    static final int OVERHEAD_BYTES = Long.BYTES + TAG_SIZE_BYTES;

    private static final int NONCE_SIZE_BYTES = 12;

    private final SecretKeySpec sendKey;
    private final SecretKeySpec receiveKey;

    // One cipher for each key keeps the expanded key between frames.
    private final Cipher encryptor = createCipher();
    private final Cipher decryptor = createCipher();
    private final ReplayWindow replayWindow = new ReplayWindow();
    private long nextCounter;

    FrameCipher(byte[] sendKey, byte[] receiveKey) {
        this.sendKey = new SecretKeySpec(sendKey, "AES");
        this.receiveKey = new SecretKeySpec(receiveKey, "AES");
    }

    @Override
    public Opaque seal(TunnelMessage message) {
        return sealBytes(TunnelMessageCodec.encode(message));
    }

    Opaque sealBytes(byte[] plaintext) {
        long counter = nextCounter++;
        byte[] frame = ByteBuffer.allocate(plaintext.length + OVERHEAD_BYTES)
                .putLong(counter)
                .array();
        try {
            encryptor.init(Cipher.ENCRYPT_MODE, sendKey, createParameters(counter));
            encryptor.doFinal(plaintext, 0, plaintext.length, frame, Long.BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM encryption failed", e);
        }
        return Opaque.of(frame);
    }

    @Override
    public @Nullable TunnelMessage open(Opaque frame) {
        if (frame.getSizeBytes() < OVERHEAD_BYTES + TunnelMessage.SMALL_SIZE_BYTES) {
            return null;
        }
        byte[] bytes = frame.getBytes();
        long counter = ByteBuffer.wrap(bytes).getLong();
        if (!replayWindow.isFresh(counter)) {
            return null;
        }
        try {
            decryptor.init(Cipher.DECRYPT_MODE, receiveKey, createParameters(counter));
            byte[] plaintext = decryptor.doFinal(bytes, Long.BYTES, bytes.length - Long.BYTES);
            // Only an authentic frame moves the window, or one forged counter would make all later frames stale.
            replayWindow.record(counter);
            return TunnelMessageCodec.decode(ByteBuffer.wrap(plaintext));
        } catch (AEADBadTagException | MalformedMessageException e) {
            return null;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM decryption failed", e);
        }
    }

    private static GCMParameterSpec createParameters(long counter) {
        byte[] nonce = ByteBuffer.allocate(NONCE_SIZE_BYTES)
                .putLong(NONCE_SIZE_BYTES - Long.BYTES, counter)
                .array();
        return new GCMParameterSpec(TAG_SIZE_BYTES * Byte.SIZE, nonce);
    }

    private static Cipher createCipher() {
        try {
            return Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK does not provide AES-GCM", e);
        }
    }
}
