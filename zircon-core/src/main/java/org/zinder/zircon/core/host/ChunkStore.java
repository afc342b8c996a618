package org.zinder.zircon.core.host;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.StampedChunk;

/** The node's durable chunks. */
public interface ChunkStore {
    /** Calls back with the verified chunk, or with null if it is absent or corrupt. */
    void read(ChunkKey key, Consumer<@Nullable StampedChunk> callback);

    /** Calls back with true only after the chunk is fsynced. */
    void write(StampedChunk stampedChunk, Consumer<Boolean> callback);
}
