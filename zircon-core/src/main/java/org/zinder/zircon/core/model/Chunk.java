package org.zinder.zircon.core.model;

/**
 * A block of ciphertext and its key. The key is always derived from the bytes and never read from a peer or a disk, so
 * comparing {@link #getKey} with the requested key verifies the chunk. The simulator supplies chunks without bytes.
 */
public interface Chunk {
    int SIZE_BYTES = 32_768;

    /** Hashes {@code bytes}, which the caller must not modify afterwards. */
    static Chunk of(byte[] bytes) {
        return new HashedChunk(bytes);
    }

    ChunkKey getKey();

    /** The backing array, which callers must not modify. Routing and storage protocols never call this. */
    byte[] getBytes();
}
