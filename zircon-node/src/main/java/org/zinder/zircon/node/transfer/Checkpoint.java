package org.zinder.zircon.node.transfer;

import java.nio.ByteBuffer;
import java.util.Base64;
import org.zinder.zircon.core.file.FileKey;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Sha256;

/**
 * Identifies the first {@code chunkCount} chunks of an upload by a hash chain over their keys. The publisher's client
 * keeps it as a resume token, so the node stores nothing about an interrupted upload.
 */
record Checkpoint(FileKey fileKey, long chunkCount, ChunkKey digest) {
    private static final byte VERSION = 1;
    private static final int SIZE_BYTES = 1 + FileKey.SIZE_BYTES + Long.BYTES + ChunkKey.SIZE_BYTES;

    static Checkpoint createInitial(FileKey fileKey) {
        return new Checkpoint(fileKey, 0, new ChunkKey(0, 0, 0, 0));
    }

    static Checkpoint parseToken(String token) {
        ByteBuffer buffer = ByteBuffer.wrap(Base64.getUrlDecoder().decode(token));
        if (buffer.remaining() != SIZE_BYTES || buffer.get() != VERSION) {
            throw new IllegalArgumentException("resumeToken is not a token of version " + VERSION);
        }
        return new Checkpoint(FileKey.read(buffer), buffer.getLong(), ChunkKey.read(buffer));
    }

    Checkpoint appendKey(ChunkKey key) {
        byte[] input = key.write(digest.write(ByteBuffer.allocate(2 * ChunkKey.SIZE_BYTES)))
                .array();
        return new Checkpoint(fileKey, chunkCount + 1, ChunkKey.read(ByteBuffer.wrap(Sha256.computeDigest(input))));
    }

    String toToken() {
        ByteBuffer buffer =
                fileKey.write(ByteBuffer.allocate(SIZE_BYTES).put(VERSION)).putLong(chunkCount);
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(digest.write(buffer).array());
    }
}
