package org.zinder.zircon.core.model;

import java.nio.ByteBuffer;

/**
 * A block of ciphertext and its key. The key is always derived from the bytes and never read from a peer or a disk, so
 * comparing {@link #getKey} with the requested key verifies the chunk. The simulator supplies chunks without bytes.
 */
public interface Chunk {
    int SIZE_BYTES = 32_768;

    /** Hashes {@code bytes}, unless they are a {@link SignedChunk}. The caller must not modify them afterwards. */
    static Chunk of(byte[] bytes) {
        return bytes.length == SIZE_BYTES && SignedChunk.decode(bytes) instanceof SignedChunk signed
                ? signed
                : new HashedChunk(bytes);
    }

    ChunkKey getKey();

    /** Whether this chunk is a valid answer to a fetch of {@code requestedKey}. */
    default boolean matchesKey(ChunkKey requestedKey) {
        return getKey().equals(requestedKey);
    }

    /** The backing array, which callers must not modify. Routing and storage protocols never call this. */
    byte[] getBytes();

    /** The key in {@code slot} of this chunk, if this is a root or an index block. */
    default ChunkKey readKey(KeySlot slot) {
        ByteBuffer masked = ByteBuffer.wrap(getBytes()).position(slot.index() * ChunkKey.SIZE_BYTES);
        ChunkKey mask = slot.mask();
        return new ChunkKey(
                masked.getLong() ^ mask.word0(),
                masked.getLong() ^ mask.word1(),
                masked.getLong() ^ mask.word2(),
                masked.getLong() ^ mask.word3());
    }
}
