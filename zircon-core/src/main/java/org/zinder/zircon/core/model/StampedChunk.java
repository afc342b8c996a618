package org.zinder.zircon.core.model;

import java.util.List;

/**
 * A chunk with the publishers' signature on its key. Only stamped chunks may consume disk space.
 *
 * @param possessionProofs empty unless the stamp key is retired. A store keeps one that another member has signed.
 */
public record StampedChunk(Chunk chunk, Opaque stamp, List<Opaque> possessionProofs) {
    public static final int STAMP_SIZE_BYTES = 64;
    public static final int POSSESSION_PROOF_COUNT = 2;

    public StampedChunk(Chunk chunk, Opaque stamp) {
        this(chunk, stamp, List.of());
    }

    public StampedChunk withProofs(List<Opaque> proofs) {
        return new StampedChunk(chunk, stamp, proofs);
    }

    public ChunkKey getKey() {
        return chunk.getKey();
    }
}
