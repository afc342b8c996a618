package org.zinder.zircon.testbed.history;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.SplittableRandom;

/**
 * A chunk or a file whose content is a function of {@code seed}.
 *
 * @param name the key of a chunk, or the name of a file
 * @param id the last segment of its URL: the key of a chunk, or the id in the link of a published file
 */
record Item(boolean isFile, long seed, int sizeBytes, String name, String id) {
    static final int CHUNK_BYTES = 32_768;

    static Item createChunk(long seed) {
        String key = computeDigest(generateBytes(seed, CHUNK_BYTES));
        return new Item(false, seed, CHUNK_BYTES, key, key);
    }

    static Item createFile(long seed, int sizeBytes) {
        return new Item(true, seed, sizeBytes, HexFormat.of().toHexDigits(seed) + ".bin", "");
    }

    Item withId(String newId) {
        return new Item(isFile, seed, sizeBytes, name, newId);
    }

    byte[] generateContent() {
        return generateBytes(seed, sizeBytes);
    }

    static String computeDigest(byte[] bytes) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }

    private static byte[] generateBytes(long seed, int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }
}
