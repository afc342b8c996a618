package org.zinder.zircon.core.file;

/**
 * The shape of the hash tree, which follows from the size alone. Level 0 holds the content. The blocks of each higher
 * level hold the keys of the level below. Every level is divided into stripes, and the root holds the top level's keys.
 */
public record FileLayout(FileFormat format, long sizeBytes) {
    public static final long MAX_SIZE_BYTES = 1L << 44;
    public static final int MAX_INLINE_BYTES = 31_744;
    static final int ROOT_KEY_CAPACITY = 992;

    /** Where the tree holds a key: in slot {@code slotIndex} of the root or of an index block. */
    public record KeyPosition(BlockPosition parent, int slotIndex) {}

    public FileLayout {
        MalformedContentException.require(
                sizeBytes >= 0 && sizeBytes <= MAX_SIZE_BYTES, "the content size must be between 0 and 16 TiB");
    }

    /** The layout of new content. */
    public FileLayout(long sizeBytes) {
        this(FileFormat.VERSION_2, sizeBytes);
    }

    /** Whether the root holds the content itself. */
    public boolean isInline() {
        return sizeBytes <= MAX_INLINE_BYTES;
    }

    /** The number of data chunks of a level. */
    public long getBlockCount(int level) {
        if (isInline()) {
            return 0;
        }
        return format.padBlockCount(
                level == 0
                        ? Math.ceilDiv(sizeBytes, ChunkCipher.BLOCK_BYTES)
                        : Math.ceilDiv(getChunkCount(level - 1), format.keysPerIndexBlock));
    }

    /** The number of chunks of a level, parity included. */
    public long getChunkCount(int level) {
        if (isInline()) {
            return 0;
        }
        Stripe last = getStripe(level, getBlockCount(level) - 1);
        return last.firstChunkIndex() + last.getChunkCount();
    }

    /** The stripe that contains data chunk {@code blockIndex} of {@code level}. */
    public Stripe getStripe(int level, long blockIndex) {
        long stripeIndex = blockIndex / format.maxDataCount;
        long remainingCount = getBlockCount(level) - stripeIndex * format.maxDataCount;
        return format.getStripe(level, stripeIndex, (int) Math.min(format.maxDataCount, remainingCount));
    }

    public int getTopLevel() {
        int level = 0;
        while (getChunkCount(level) > ROOT_KEY_CAPACITY - (level == 0 ? 0 : format.minLeadingKeyCount)) {
            level++;
        }
        return level;
    }

    /** Locates the key of chunk {@code chunkIndex} of {@code level}, in the root if that holds it. */
    public KeyPosition locateKey(int level, long chunkIndex) {
        int topLevel = getTopLevel();
        if (level == topLevel) {
            return new KeyPosition(BlockPosition.ROOT, (int) chunkIndex);
        }
        if (level == 0 && chunkIndex < getLeadingKeyCount()) {
            return new KeyPosition(BlockPosition.ROOT, (int) (getChunkCount(topLevel) + chunkIndex));
        }
        return new KeyPosition(new BlockPosition(level + 1, chunkIndex / format.keysPerIndexBlock), (int)
                (chunkIndex % format.keysPerIndexBlock));
    }

    /** Locates the key of content block {@code blockIndex}. */
    public KeyPosition locateBlockKey(long blockIndex) {
        Stripe stripe = getStripe(0, blockIndex);
        return locateKey(0, stripe.firstChunkIndex() + blockIndex - stripe.firstBlockIndex());
    }

    /** The keys of the content that the root repeats, so that reading can start without an index block. */
    int getLeadingKeyCount() {
        int topLevel = getTopLevel();
        int freeCount = topLevel == 0 ? 0 : ROOT_KEY_CAPACITY - (int) getChunkCount(topLevel);
        return format == FileFormat.VERSION_1 ? freeCount - freeCount % format.minLeadingKeyCount : freeCount;
    }
}
