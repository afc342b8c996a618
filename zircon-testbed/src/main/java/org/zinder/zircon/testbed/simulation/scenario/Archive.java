package org.zinder.zircon.testbed.simulation.scenario;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

/**
 * The keys of a run. A few sampled keys per node stand for the whole archive, and each weighs as much as the chunks that
 * it represents. Readers ask for siblings of sampled keys, which a store holds exactly when it holds the sample. Every
 * cold sibling is new, so no path cache has it.
 *
 * <p>Word 2 of a key is its index in the census, and word 3 its kind.
 */
final class Archive {
    private static final int SAMPLES_PER_NODE = 10;

    private static final long ABSENT = -2;
    private static final long INSERTED = -1;
    private static final long SAMPLE = 0;
    private static final long HOT_SIBLING = 1;
    private static final long FIRST_COLD_SIBLING = 2;

    private final List<ChunkKey> samples;
    private final BitSet savedIndices = new BitSet();
    private final long sampleCostBytes;
    private int keyCount;

    Archive(int nodeCount, double sizeBytes, SplittableRandom random) {
        long[] locations =
                random.longs((long) nodeCount * SAMPLES_PER_NODE).sorted().toArray();
        samples = IntStream.range(0, locations.length)
                .mapToObj(index -> new ChunkKey(locations[index], random.nextLong(), index, SAMPLE))
                .toList();
        sampleCostBytes = Math.round(sizeBytes / samples.size());
        keyCount = samples.size();
        savedIndices.set(0, keyCount);
    }

    long getCostBytes(ChunkKey key) {
        return key.word3() == SAMPLE ? sampleCostBytes : Chunk.SIZE_BYTES;
    }

    static int getIndex(ChunkKey storedKey) {
        return (int) storedKey.word2();
    }

    /** The key under which stores hold {@code key}. */
    static ChunkKey getStoredKey(ChunkKey key) {
        return key.word3() > SAMPLE ? withKind(key, SAMPLE) : key;
    }

    static boolean isHot(ChunkKey key) {
        return key.word3() == HOT_SIBLING;
    }

    static boolean isAbsent(ChunkKey key) {
        return key.word3() == ABSENT;
    }

    static ChunkKey drawAbsentKey(RandomGenerator random) {
        return new ChunkKey(random.nextLong(), random.nextLong(), -1, ABSENT);
    }

    long getSizeBytes() {
        return sampleCostBytes * samples.size();
    }

    List<ChunkKey> getSamples() {
        return samples;
    }

    /** Any thread may call this. */
    ChunkKey drawColdKey(RandomGenerator random) {
        return withKind(
                samples.get(random.nextInt(samples.size())), random.nextLong(FIRST_COLD_SIBLING, Long.MAX_VALUE));
    }

    /** Any thread may call this. Equal generators give equal keys. */
    ChunkKey drawHotKey(RandomGenerator random) {
        return withKind(samples.get(random.nextInt(samples.size())), HOT_SIBLING);
    }

    ChunkKey createInsertKey(RandomGenerator random) {
        return new ChunkKey(random.nextLong(), random.nextLong(), keyCount++, INSERTED);
    }

    /** From now on the census expects copies of {@code key}. */
    void markSaved(ChunkKey key) {
        savedIndices.set(getIndex(key));
    }

    int getKeyCount() {
        return keyCount;
    }

    IntStream streamSavedIndices() {
        return savedIndices.stream();
    }

    private static ChunkKey withKind(ChunkKey key, long kind) {
        return new ChunkKey(key.word0(), key.word1(), key.word2(), kind);
    }
}
