package org.zinder.zircon.core.model;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

final class HashedChunk implements Chunk {
    private final byte[] bytes;
    private final ChunkKey key;

    HashedChunk(byte[] bytes) {
        if (bytes.length != SIZE_BYTES) {
            throw new IllegalArgumentException("a chunk has " + SIZE_BYTES + " bytes, got " + bytes.length);
        }
        this.bytes = bytes;
        this.key = ChunkKey.read(ByteBuffer.wrap(Sha256.computeDigest(bytes)));
    }

    @Override
    public ChunkKey getKey() {
        return key;
    }

    @Override
    public byte[] getBytes() {
        return bytes;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof HashedChunk chunk && key.equals(chunk.key);
    }

    @Override
    public int hashCode() {
        return key.hashCode();
    }
}
