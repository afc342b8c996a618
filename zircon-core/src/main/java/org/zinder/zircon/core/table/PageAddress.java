package org.zinder.zircon.core.table;

import org.zinder.zircon.core.file.ChunkCipher;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

/**
 * A page is block {@code blockIndex} of the ordinary file {@code pack}. With {@code chunkKey} it takes one fetch, and
 * the file's parity recovers it if that fails.
 */
public record PageAddress(FileLink pack, int blockIndex, ChunkKey chunkKey) {
    public static PageAddress ofBlock(FileLink pack, int blockIndex, byte[] block) {
        return new PageAddress(
                pack,
                blockIndex,
                new ChunkCipher(pack.fileKey()).encrypt(0, blockIndex, block).getKey());
    }

    public long getOffset() {
        return (long) blockIndex * ChunkCipher.BLOCK_BYTES;
    }

    public byte[] decryptChunk(Chunk chunk) {
        return new ChunkCipher(pack.fileKey()).decrypt(0, blockIndex, chunk);
    }
}
