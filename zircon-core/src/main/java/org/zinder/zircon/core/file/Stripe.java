package org.zinder.zircon.core.file;

/**
 * The shape of a stripe: data chunks and then their parity, of which any {@code dataCount} yield the rest.
 *
 * @param firstBlockIndex the index of its first data chunk among the data chunks of its level
 * @param firstChunkIndex the index of that chunk among all chunks of the level, parity included
 * @param codeDimension the data chunks that the erasure code assumes; those past {@code dataCount} are zeros
 */
public record Stripe(long firstBlockIndex, long firstChunkIndex, int dataCount, int parityCount, int codeDimension) {
    /** GF(256) has this many elements. */
    public static final int MAX_CHUNK_COUNT = 256;

    public int getChunkCount() {
        return dataCount + parityCount;
    }

    public long getEndBlockIndex() {
        return firstBlockIndex + dataCount;
    }
}
