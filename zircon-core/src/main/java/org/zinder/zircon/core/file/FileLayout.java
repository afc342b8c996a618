package org.zinder.zircon.core.file;

/**
 * The shape of the hash tree, which follows from the size alone. Level 0 holds the content. The blocks of each higher
 * level hold the keys of the level below. Every level is divided into stripes, and the root holds the top level's keys.
 */
public record FileLayout(long sizeBytes) {
    public static final long MAX_SIZE_BYTES = 1L << 44;
    public static final int STRIPES_PER_INDEX_BLOCK = 15;

    static final int ROOT_KEY_CAPACITY = 992;
    static final int MAX_INLINE_BYTES = 31_744;

    public FileLayout {
        MalformedContentException.require(
                sizeBytes >= 0 && sizeBytes <= MAX_SIZE_BYTES, "the content size must be between 0 and 16 TiB");
    }

    /** Whether the root holds the content itself. */
    public boolean isInline() {
        return sizeBytes <= MAX_INLINE_BYTES;
    }

    /**
     * The number of data chunks of a level. A block alone in its stripe is followed by a block of zeros, because the parity of one
     * chunk would be a copy of it, with the same key and the same holders.
     */
    public long getBlockCount(int level) {
        if (isInline()) {
            return 0;
        }
        long blockCount = level == 0
                ? Math.ceilDiv(sizeBytes, ChunkCipher.BLOCK_BYTES)
                : Math.ceilDiv(getStripeCount(level - 1), STRIPES_PER_INDEX_BLOCK);
        return blockCount % Stripe.MAX_DATA_COUNT == 1 ? blockCount + 1 : blockCount;
    }

    public long getStripeCount(int level) {
        return Math.ceilDiv(getBlockCount(level), Stripe.MAX_DATA_COUNT);
    }

    public int getTopLevel() {
        int level = 0;
        // Above level 0 the root also needs space for the keys of the first content stripe.
        while (Stripe.getChunkCount(getBlockCount(level))
                > ROOT_KEY_CAPACITY - (level == 0 ? 0 : Stripe.MAX_CHUNK_COUNT)) {
            level++;
        }
        return level;
    }

    /** The content stripes whose keys the root repeats, so that reading can start without an index block. */
    public int getLeadingStripeCount() {
        int topLevel = getTopLevel();
        long freeKeyCount = ROOT_KEY_CAPACITY - Stripe.getChunkCount(getBlockCount(topLevel));
        return topLevel == 0 ? 0 : (int) (freeKeyCount / Stripe.MAX_CHUNK_COUNT);
    }
}
