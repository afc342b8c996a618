package org.zinder.zircon.core.model;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The only chunk of decoy downloads. Every slot is zero, so a slot whose mask is {@link #KEY} leads to it again. */
public final class Padding {
    public static final Chunk CHUNK = createChunk();
    public static final ChunkKey KEY = CHUNK.getKey();

    private Padding() {}

    private static Chunk createChunk() {
        byte[] suffix = "zircon padding".getBytes(StandardCharsets.US_ASCII);
        return Chunk.of(ByteBuffer.allocate(Chunk.SIZE_BYTES)
                .put(Chunk.SIZE_BYTES - suffix.length, suffix)
                .array());
    }
}
