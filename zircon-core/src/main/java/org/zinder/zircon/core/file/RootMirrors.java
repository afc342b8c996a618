package org.zinder.zircon.core.file;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

/**
 * A root of version 2 is stored twice, under unrelated keys, so no single key range can take a whole file with it. The
 * mirrors differ in their last 64 bytes only. The link holds the SHA-256 chaining value of the common body, from which
 * a reader completes both keys, and so is no longer than a link with one key.
 */
final class RootMirrors {
    private static final int SUFFIX_BYTES = 64;
    static final int BODY_BYTES = Chunk.SIZE_BYTES - SUFFIX_BYTES;

    private static final int COUNT = 2;
    private static final int SUFFIX_LEVEL = 0xfe;

    /** In {@link SHA256Digest#getEncodedState}, a partial word, its length and the byte count come first. */
    private static final int BYTE_COUNT_OFFSET = 8;

    private static final int CHAINING_VALUE_OFFSET = 16;

    private RootMirrors() {}

    static List<Chunk> createChunks(ChunkCipher cipher, byte[] body) {
        return streamSuffixes(cipher)
                .map(suffix -> Chunk.of(ByteBuffer.allocate(Chunk.SIZE_BYTES)
                        .put(body)
                        .put(suffix)
                        .array()))
                .toList();
    }

    static ChunkKey computeChainingValue(byte[] body) {
        SHA256Digest digest = new SHA256Digest();
        digest.update(body, 0, BODY_BYTES);
        return ChunkKey.read(ByteBuffer.wrap(digest.getEncodedState()).position(CHAINING_VALUE_OFFSET));
    }

    static List<ChunkKey> computeKeys(ChunkCipher cipher, ChunkKey chainingValue) {
        ByteBuffer state = ByteBuffer.wrap(new SHA256Digest().getEncodedState());
        chainingValue.write(state.putLong(BYTE_COUNT_OFFSET, BODY_BYTES).position(CHAINING_VALUE_OFFSET));
        return streamSuffixes(cipher)
                .map(suffix -> finishDigest(state.array(), suffix))
                .toList();
    }

    private static ChunkKey finishDigest(byte[] encodedState, byte[] suffix) {
        SHA256Digest digest = new SHA256Digest(encodedState);
        digest.update(suffix, 0, SUFFIX_BYTES);
        byte[] key = new byte[ChunkKey.SIZE_BYTES];
        digest.doFinal(key, 0);
        return ChunkKey.read(ByteBuffer.wrap(key));
    }

    private static Stream<byte[]> streamSuffixes(ChunkCipher cipher) {
        return IntStream.range(0, COUNT)
                .mapToObj(index -> cipher.createMask(new BlockPosition(SUFFIX_LEVEL, index), SUFFIX_BYTES));
    }
}
