package org.zinder.zircon.testbed.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;

/** Computes a file's data chunks from docs/formats/files.md. It shares no code with the encoder that it checks. */
final class DataChunks {
    static final int BLOCK_BYTES = 32_740;
    static final int MAX_INLINE_BYTES = 31_744;

    private static final int FILE_KEY_OFFSET = 33;
    private static final int FILE_KEY_BYTES = 26;
    private static final int KEY_BYTES = 32;
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;

    private DataChunks() {}

    /** {@code linkId} is the id of a link of version 2. Content that fits in the root has no data chunk. */
    static List<byte[]> encodeContent(String linkId, byte[] content) {
        if (content.length <= MAX_INLINE_BYTES) {
            return List.of();
        }
        byte[] fileKey = new byte[KEY_BYTES];
        System.arraycopy(new BigInteger(linkId, 36).toByteArray(), FILE_KEY_OFFSET, fileKey, 0, FILE_KEY_BYTES);
        try {
            SecretKey encryptionKey = deriveKey(fileKey, "zircon file 1 encryption", "AES");
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(deriveKey(fileKey, "zircon file 1 nonce", "HmacSHA256"));
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            List<byte[]> chunks = new ArrayList<>();
            for (int offset = 0; offset < content.length; offset += BLOCK_BYTES) {
                byte[] block = Arrays.copyOfRange(content, offset, offset + BLOCK_BYTES);
                byte[] position = ByteBuffer.allocate(1 + Long.BYTES)
                        .putLong(1, chunks.size())
                        .array();
                mac.update(position);
                byte[] nonce = Arrays.copyOf(mac.doFinal(block), NONCE_BYTES);
                cipher.init(Cipher.ENCRYPT_MODE, encryptionKey, new GCMParameterSpec(TAG_BITS, nonce));
                cipher.updateAAD(position);
                chunks.add(ByteBuffer.allocate(Item.CHUNK_BYTES)
                        .put(nonce)
                        .put(cipher.doFinal(block))
                        .array());
            }
            return List.copyOf(chunks);
        } catch (GeneralSecurityException e) {
            throw new AssertionError(e);
        }
    }

    private static SecretKey deriveKey(byte[] fileKey, String info, String algorithm) throws GeneralSecurityException {
        return KDF.getInstance("HKDF-SHA256")
                .deriveKey(
                        algorithm,
                        HKDFParameterSpec.ofExtract().addIKM(fileKey).thenExpand(info.getBytes(US_ASCII), KEY_BYTES));
    }
}
