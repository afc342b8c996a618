package org.zinder.zircon.core.file;

import java.util.List;
import java.util.SequencedMap;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

/** All that a reader of one file does with the bytes of its tree. The simulator, which has no bytes, supplies its own. */
public interface TreeDecoder {
    /** The keys of the root's mirrors, of which any one suffices. */
    List<ChunkKey> listRootKeys();

    /** The masks of the slots of the root or an index block, or an empty list if the format has none. */
    List<ChunkKey> listMasks(BlockPosition position);

    /** The keys in the slots of the root or an index block. Throws {@link MalformedContentException}. */
    List<ChunkKey> decodeKeys(BlockPosition position, Chunk chunk);

    /**
     * Computes data chunks from exactly {@code dataCount} {@code chunks} of their stripe. Both maps are by index in the
     * stripe. Any thread may call this. Throws {@link MalformedContentException} if a result differs from its key.
     */
    List<Chunk> recoverChunks(
            Stripe stripe, SequencedMap<Integer, Chunk> chunks, SequencedMap<Integer, ChunkKey> missingKeys);
}
