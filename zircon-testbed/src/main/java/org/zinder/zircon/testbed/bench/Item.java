package org.zinder.zircon.testbed.bench;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.Chunk;

/**
 * A chunk or a file whose bytes are a function of {@code series} and {@code index}, so any host can verify it.
 *
 * @param link null for a chunk, and for a file that is not published yet
 */
public record Item(
        long series, int index, long sizeBytes, @Nullable String link) {
    private static final int BLOCK_BYTES = Chunk.SIZE_BYTES;

    static Item createChunk(long series, int index) {
        return new Item(series, index, Chunk.SIZE_BYTES, null);
    }

    public Item withLink(String newLink) {
        return new Item(series, index, sizeBytes, newLink);
    }

    byte[] generateBlock(long blockIndex) {
        byte[] block = new byte[BLOCK_BYTES];
        new SplittableRandom(new SplittableRandom(series + index).nextLong() + blockIndex).nextBytes(block);
        return block;
    }

    /** The bytes from {@code offset} to the end. */
    public InputStream openContent(long offset) {
        return new ContentStream(offset);
    }

    /** Reads {@code length} bytes of {@code actual}, and returns whether they equal the content at {@code offset}. */
    public boolean matchesContent(InputStream actual, long offset, long length) throws IOException {
        InputStream expected = openContent(offset);
        for (long remaining = length; remaining > 0; remaining -= BLOCK_BYTES) {
            int count = (int) Math.min(remaining, BLOCK_BYTES);
            if (!Arrays.equals(actual.readNBytes(count), expected.readNBytes(count))) {
                return false;
            }
        }
        return true;
    }

    private final class ContentStream extends InputStream {
        private long position;
        private long blockIndex = -1;
        private byte[] block = new byte[0];

        ContentStream(long position) {
            this.position = position;
        }

        @Override
        public int read() {
            byte[] single = new byte[1];
            return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) {
            if (position >= sizeBytes) {
                return length == 0 ? 0 : -1;
            }
            if (position / BLOCK_BYTES != blockIndex) {
                blockIndex = position / BLOCK_BYTES;
                block = generateBlock(blockIndex);
            }
            int blockOffset = (int) (position % BLOCK_BYTES);
            int count = (int) Math.min(Math.min(length, BLOCK_BYTES - blockOffset), sizeBytes - position);
            System.arraycopy(block, blockOffset, buffer, offset, count);
            position += count;
            return count;
        }
    }
}
