package org.zinder.zircon.core.file;

/** The parameters in which the versions of the file format differ. Only the latest is written. */
public enum FileFormat {
    VERSION_1(1, 64, 4, 1020, 68),
    VERSION_2(2, 216, 12, 992, Stripe.MAX_CHUNK_COUNT);

    /**
     * The first 21 MB of version 2 have as much parity as the field permits. It lets a reader ignore her slowest
     * tunnels, which saves a fixed time and so matters little for a longer file (journal/file-format-2.md).
     */
    private static final int WIDE_PARITY_STRIPE_COUNT = 3;

    final int version;
    final int maxDataCount;
    final int keysPerIndexBlock;
    /** A root above index blocks keeps at least this many slots for the first keys of the content. */
    final int minLeadingKeyCount;

    private final int parityCount;

    FileFormat(int version, int maxDataCount, int parityCount, int keysPerIndexBlock, int minLeadingKeyCount) {
        this.version = version;
        this.maxDataCount = maxDataCount;
        this.parityCount = parityCount;
        this.keysPerIndexBlock = keysPerIndexBlock;
        this.minLeadingKeyCount = minLeadingKeyCount;
    }

    /** The stripe at {@code stripeIndex} of {@code level}, which has {@code dataCount} data chunks. */
    Stripe getStripe(int level, long stripeIndex, int dataCount) {
        int wideCount = this == VERSION_2 && level == 0 ? WIDE_PARITY_STRIPE_COUNT : 0;
        long precedingWideCount = Math.min(stripeIndex, wideCount);
        int maxParityCount = stripeIndex < wideCount ? Stripe.MAX_CHUNK_COUNT - maxDataCount : parityCount;
        return new Stripe(
                stripeIndex * maxDataCount,
                precedingWideCount * Stripe.MAX_CHUNK_COUNT
                        + (stripeIndex - precedingWideCount) * (maxDataCount + parityCount),
                dataCount,
                Math.min(maxParityCount, 1 + (this == VERSION_1 ? dataCount / 16 : Math.ceilDiv(dataCount, 5))),
                this == VERSION_1 ? dataCount : maxDataCount);
    }

    /** In version 1 a block alone in its stripe is followed by a block of zeros, since its parity would be a copy. */
    long padBlockCount(long blockCount) {
        return this == VERSION_1 && blockCount % maxDataCount == 1 ? blockCount + 1 : blockCount;
    }
}
