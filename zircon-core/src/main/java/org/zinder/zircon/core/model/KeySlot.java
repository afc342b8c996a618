package org.zinder.zircon.core.model;

import java.util.Objects;

/**
 * One masked key inside a root or an index block. The mask opens this slot only, so an exit that gets it can follow the
 * file's tree to one chunk, and learns nothing about the other slots or the content.
 */
public record KeySlot(int index, ChunkKey mask) {
    public static final int COUNT_PER_CHUNK = Chunk.SIZE_BYTES / ChunkKey.SIZE_BYTES;

    public KeySlot {
        Objects.checkIndex(index, COUNT_PER_CHUNK);
    }
}
