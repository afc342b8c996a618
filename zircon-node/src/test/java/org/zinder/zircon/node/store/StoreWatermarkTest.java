package org.zinder.zircon.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.node.store.StoreHarness.computeQuotaBytes;
import static org.zinder.zircon.node.store.StoreHarness.copyFiles;
import static org.zinder.zircon.node.store.StoreHarness.createChunk;
import static org.zinder.zircon.node.store.StoreHarness.createChunks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.model.StampedChunk;

/** A closed store that has written each of {@link #CHUNKS} in a separate commit. */
@DisabledOnOs(OS.WINDOWS)
class StoreWatermarkTest {
    private static final List<StampedChunk> CHUNKS = createChunks(8);

    private Path directory;
    private Path watermarkFile;

    @BeforeEach
    void fillStore(@TempDir Path root) throws IOException {
        directory = root.resolve("chunks");
        watermarkFile = root.resolve("watermark");
        try (StoreHarness harness = openStore(directory)) {
            harness.store.acknowledgeChunkLoss();
            assertThat(CHUNKS).allMatch(harness::writeChunk);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void earlierCopyWithTheSameSlotCountIsALossUntilAcknowledged(boolean rebuildsIndex) throws IOException {
        Path backup = copyFiles(directory, directory.resolveSibling("backup"));
        if (rebuildsIndex) {
            StoreLayout.deleteIndex(directory);
        }
        try (StoreHarness harness = openStore(directory)) {
            harness.deleteChunk(CHUNKS.getFirst().getKey());
            assertThat(harness.writeChunk(createChunk(-1))).isTrue();
            assertThat(harness.slots.getSlotCount()).isEqualTo(CHUNKS.size());
        }

        assertThat(hasLostChunks(backup)).isTrue();
        try (StoreHarness harness = openStore(backup)) {
            assertThat(harness.store.hasLostChunks()).isTrue();
            harness.assertHoldsExactly(CHUNKS);
            harness.store.acknowledgeChunkLoss();
        }
        assertThat(hasLostChunks(backup)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", StoreLayout.WAL_FILE_NAME, StoreLayout.COMMIT_FILE_NAME})
    void crashIsNoLoss(String deletedFileName) throws IOException {
        Path crashed = directory.resolveSibling("crashed");
        try (StoreHarness harness = openStore(directory)) {
            assertThat(harness.writeChunk(createChunk(-1))).isTrue();
            copyFiles(directory, crashed);
        }
        Files.deleteIfExists(crashed.resolve(deletedFileName));

        assertThat(hasLostChunks(crashed)).isFalse();
        assertThat(hasLostChunks(crashed)).as("at the second opening").isFalse();
    }

    @Test
    void rebuiltIndexIsNoLoss() throws IOException {
        StoreLayout.deleteIndex(directory);

        assertThat(hasLostChunks(directory)).isFalse();
        assertThat(hasLostChunks(directory)).as("at the second opening").isFalse();
    }

    /** A power loss, a full disk and an upgrade leave these. */
    @Test
    void staleEmptyOrMissingWatermarkIsNoLoss() throws IOException {
        byte[] staleBytes = Files.readAllBytes(watermarkFile);
        try (StoreHarness harness = openStore(directory)) {
            assertThat(harness.writeChunk(createChunk(-1))).isTrue();
        }

        for (byte[] bytes : List.of(staleBytes, new byte[staleBytes.length], new byte[0])) {
            Files.write(watermarkFile, bytes);
            assertThat(hasLostChunks(directory)).isFalse();
        }
        Files.delete(watermarkFile);
        assertThat(hasLostChunks(directory)).isFalse();
    }

    /** The compaction moves records if {@code startIndex} is 0, and otherwise only truncates the file. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void evictionUnderALoweredQuotaIsNoLoss(int startIndex) throws IOException {
        try (StoreHarness harness = new StoreHarness(directory, watermarkFile, computeQuotaBytes(4), _ -> false)) {
            CHUNKS.subList(startIndex, startIndex + 4).forEach(chunk -> harness.deleteChunk(chunk.getKey()));
            assertThat(harness.slots.getSlotCount()).isEqualTo(4);
        }

        assertThat(hasLostChunks(directory)).isFalse();
    }

    private StoreHarness openStore(Path storeDirectory) throws IOException {
        return new StoreHarness(storeDirectory, watermarkFile, StoreHarness.LARGE_QUOTA_BYTES, _ -> false);
    }

    private boolean hasLostChunks(Path storeDirectory) throws IOException {
        try (StoreHarness harness = openStore(storeDirectory)) {
            return harness.store.hasLostChunks();
        }
    }
}
