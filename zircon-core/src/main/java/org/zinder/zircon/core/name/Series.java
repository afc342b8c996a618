package org.zinder.zircon.core.name;

import org.zinder.zircon.core.model.SignedChunk;

/** One of the series of signed chunks that make up a name. */
public record Series(Kind kind, long index) {
    /** A rank is the number of earlier claims, followed by this many random bits. */
    static final int RANDOM_RANK_BITS = SignedChunk.RANK_BITS - Byte.SIZE;

    /** The name of each constant is an input of the key derivation, and so part of the format. */
    public enum Kind {
        /** 256 consecutive editions. */
        EDITIONS,
        /** A copy of the last edition of each of 256 consecutive series of editions. */
        INDEX,
        /** The attempts to publish one edition number. */
        CLAIMS;

        public Series getSeries(NameRecord record) {
            return new Series(this, getPosition(record) / SignedChunk.STEP_COUNT);
        }

        long getVersion(NameRecord record) {
            return SignedChunk.toVersion((int) (getPosition(record) % SignedChunk.STEP_COUNT), record.rank());
        }

        private long getPosition(NameRecord record) {
            return switch (this) {
                case EDITIONS -> record.getNumber() - 1;
                case INDEX -> record.getSeriesIndex();
                case CLAIMS -> record.getNumber() * SignedChunk.STEP_COUNT + (record.rank() >> RANDOM_RANK_BITS);
            };
        }
    }
}
