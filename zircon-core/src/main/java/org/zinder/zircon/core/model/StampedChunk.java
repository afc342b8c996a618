package org.zinder.zircon.core.model;

import java.util.List;

/**
 * A chunk with the publishers' signature on its key. Only stamped chunks may consume disk space.
 *
 * @param possessionProofs empty, except in the handoff of a chunk whose stamp key is retired. No store keeps them.
 */
public record StampedChunk(Chunk chunk, Opaque stamp, List<Opaque> possessionProofs) {
    public static final int STAMP_SIZE_BYTES = 64;
    public static final int POSSESSION_PROOF_COUNT = 2;

    public StampedChunk(Chunk chunk, Opaque stamp) {
        this(chunk, stamp, List.of());
    }

    public ChunkKey getKey() {
        return chunk.getKey();
    }
}
