package org.zinder.zircon.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.node.store.StoreHarness.createChunk;
import static org.zinder.zircon.node.store.StoreHarness.createChunks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.KeySummary;
import org.zinder.zircon.core.model.StampedChunk;

class SummaryCacheTest {
    private static final int CHUNK_COUNT = 4 * SummaryScan.BLOCK_KEY_COUNT;

    @TempDir
    private Path directory;

    @Test
    void summariesMatchTheKeysWhileChangesInterleaveWithScans() throws IOException {
        Random random = new Random(1);
        List<StampedChunk> chunks = createChunks(CHUNK_COUNT);
        try (StoreHarness harness = new StoreHarness(directory)) {
            harness.writeAll(chunks);
            for (int round = 0; round < 100; round++) {
                harness.store.summarize(new Arc(random.nextLong(), -1), 1, _ -> {});
                harness.store.write(createChunk(CHUNK_COUNT + round), _ -> {});
                harness.store.delete(chunks.get(round).getKey(), () -> {});
                harness.runTasks();

                assertSummariesMatch(harness, new Arc(random.nextLong(), random.nextLong()), 1 << random.nextInt(7));
                assertSummariesMatch(harness, new Arc(chunks.getLast().getKey().getLocation(), round), 64);
                assertSummariesMatch(harness, Arc.WHOLE_RING, 1);
            }
        }
    }

    @Test
    void repeatedSummaryIsCachedUntilAChunkIsLost() throws IOException {
        List<StampedChunk> chunks = createChunks(CHUNK_COUNT);
        try (StoreHarness harness = new StoreHarness(directory)) {
            harness.writeAll(chunks);
            assertThat(countSummaryTasks(harness)).isGreaterThan(CHUNK_COUNT / SummaryScan.BLOCK_KEY_COUNT);
            assertThat(countSummaryTasks(harness))
                    .as("one page and the callback")
                    .isEqualTo(2);

            harness.slots.write(0, createChunk(-1));
            assertThat(harness.readChunk(chunks.getFirst().getKey())).isNull();

            assertSummariesMatch(harness, Arc.WHOLE_RING, 1);
        }
    }

    @Test
    void blockReadBeforeAChangeIsNotCached() {
        SummaryCache cache = new SummaryCache();
        long changeCount = cache.getChangeCount();
        cache.invalidateKey(new ChunkKey(1, 2, 3, 4));
        cache.addBlock(
                KeyScan.getLowerBound(0), new SummaryCache.Block(KeyScan.getLastKey(9), KeySummary.EMPTY), changeCount);

        assertThat(cache.findBlock(KeyScan.getLowerBound(0))).isNull();
    }

    private static int countSummaryTasks(StoreHarness harness) {
        harness.store.summarize(Arc.WHOLE_RING, 1, _ -> {});
        int taskCount = 0;
        for (; !harness.tasks.isEmpty(); taskCount++) {
            harness.tasks.remove().run();
        }
        return taskCount;
    }

    private static void assertSummariesMatch(StoreHarness harness, Arc arc, int partCount) {
        KeySummary.Accumulator accumulator = new KeySummary.Accumulator(arc, partCount);
        harness.listKeys(arc, Integer.MAX_VALUE).forEach(accumulator::addKey);
        assertThat(harness.<List<KeySummary>>awaitResult(callback -> harness.store.summarize(arc, partCount, callback)))
                .isEqualTo(accumulator.getSummaries());
    }
}
