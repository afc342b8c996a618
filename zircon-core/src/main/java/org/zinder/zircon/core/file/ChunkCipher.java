package org.zinder.zircon.core.file;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import org.zinder.zircon.core.model.Chunk;

/**
 * AES-256-GCM with a synthetic nonce: an HMAC of the block and its position. A resumed upload therefore reproduces the
 * chunks of unchanged blocks, and a changed block gets a new keystream. Thread-safe.
 */
public final class ChunkCipher {
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;
    private static final int KEY_BYTES = 32;
    private static final String MAC_ALGORITHM = "HmacSHA256";

    static final int OVERHEAD_BYTES = NONCE_BYTES + TAG_BYTES;

    /** The plaintext of one chunk. */
    public static final int BLOCK_BYTES = Chunk.SIZE_BYTES - OVERHEAD_BYTES;

    private final SecretKey encryptionKey;
    private final SecretKey nonceKey;
    private final SecretKey maskKey;

    public ChunkCipher(FileKey fileKey) {
        encryptionKey = deriveKey(fileKey, "AES", "zircon file 1 encryption");
        nonceKey = deriveKey(fileKey, MAC_ALGORITHM, "zircon file 1 nonce");
        maskKey = deriveKey(fileKey, "AES", "zircon file 2 mask");
    }

    /** Pads {@code block} with zeros to {@link #BLOCK_BYTES} and encrypts it. */
    public Chunk encrypt(int level, long blockIndex, byte[] block) {
        byte[] paddedBlock = block.length == BLOCK_BYTES ? block : Arrays.copyOf(block, BLOCK_BYTES);
        return Chunk.of(seal(new BlockPosition(level, blockIndex), paddedBlock));
    }

    /** Throws {@link MalformedContentException} unless the chunk was encrypted with this key for this position. */
    public byte[] decrypt(int level, long blockIndex, Chunk chunk) {
        return open(new BlockPosition(level, blockIndex), chunk.getBytes());
    }

    /** The first {@code lengthBytes} of the AES-CTR keystream of {@code position}, which needs no byte of its chunk. */
    byte[] createMask(BlockPosition position, int lengthBytes) {
        try {
            Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
            byte[] counter = Arrays.copyOf(encodePosition(position), cipher.getBlockSize());
            cipher.init(Cipher.ENCRYPT_MODE, maskKey, new IvParameterSpec(counter));
            return cipher.doFinal(new byte[lengthBytes]);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK provides AES-CTR", e);
        }
    }

    /** Returns the nonce, the ciphertext and the tag. */
    byte[] seal(BlockPosition blockPosition, byte[] plaintext) {
        byte[] position = encodePosition(blockPosition);
        byte[] bytes = new byte[plaintext.length + OVERHEAD_BYTES];
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(nonceKey);
            mac.update(position);
            System.arraycopy(mac.doFinal(plaintext), 0, bytes, 0, NONCE_BYTES);
            createCipher(Cipher.ENCRYPT_MODE, bytes, position)
                    .doFinal(plaintext, 0, plaintext.length, bytes, NONCE_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK provides AES-GCM and HMAC-SHA-256", e);
        }
        return bytes;
    }

    byte[] open(BlockPosition position, byte[] sealed) {
        try {
            return createCipher(Cipher.DECRYPT_MODE, sealed, encodePosition(position))
                    .doFinal(sealed, NONCE_BYTES, sealed.length - NONCE_BYTES);
        } catch (AEADBadTagException e) {
            throw new MalformedContentException("a chunk was not encrypted with the link's key for its position");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK provides AES-GCM", e);
        }
    }

    private Cipher createCipher(int mode, byte[] chunkBytes, byte[] position) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, encryptionKey, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, chunkBytes, 0, NONCE_BYTES));
        cipher.updateAAD(position);
        return cipher;
    }

    private static byte[] encodePosition(BlockPosition position) {
        return ByteBuffer.allocate(1 + Long.BYTES)
                .put((byte) position.level())
                .putLong(position.index())
                .array();
    }

    private static SecretKey deriveKey(FileKey fileKey, String algorithm, String label) {
        byte[] keyBytes = fileKey.write(ByteBuffer.allocate(FileKey.SIZE_BYTES)).array();
        try {
            return KDF.getInstance("HKDF-SHA256")
                    .deriveKey(
                            algorithm,
                            HKDFParameterSpec.ofExtract()
                                    .addIKM(keyBytes)
                                    .thenExpand(label.getBytes(US_ASCII), KEY_BYTES));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK provides HKDF-SHA256", e);
        }
    }
}
