package org.zinder.zircon.core.model;

import java.util.ArrayList;
import java.util.List;

/** The size and the order-independent digest of a set of keys. */
public record KeySummary(int count, long digest) {
    public static final KeySummary EMPTY = new KeySummary(0, 0);

    public static KeySummary of(List<ChunkKey> keys) {
        long digest = 0;
        for (ChunkKey key : keys) {
            digest += hashKey(key);
        }
        return new KeySummary(keys.size(), digest);
    }

    /** The summary of the union of disjoint sets. The count saturates. */
    public static KeySummary sum(List<KeySummary> summaries) {
        long count = 0;
        long digest = 0;
        for (KeySummary summary : summaries) {
            count += summary.count;
            digest += summary.digest;
        }
        return new KeySummary((int) Math.min(count, Integer.MAX_VALUE), digest);
    }

    private static long hashKey(ChunkKey key) {
        return key.word0() ^ key.word1();
    }

    /** Accumulates one summary for each of the equal parts of an arc. */
    public static final class Accumulator {
        private final Arc arc;
        private final int[] counts;
        private final long[] digests;

        public Accumulator(Arc arc, int partCount) {
            this.arc = arc;
            this.counts = new int[partCount];
            this.digests = new long[partCount];
        }

        /** Adds a key whose location is in the arc. */
        public void addKey(ChunkKey key) {
            int index = arc.getPartIndex(key.getLocation(), counts.length);
            counts[index]++;
            digests[index] += hashKey(key);
        }

        public List<KeySummary> getSummaries() {
            List<KeySummary> summaries = new ArrayList<>(counts.length);
            for (int index = 0; index < counts.length; index++) {
                summaries.add(counts[index] == 0 ? EMPTY : new KeySummary(counts[index], digests[index]));
            }
            return summaries;
        }
    }
}
