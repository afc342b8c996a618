package org.zinder.zircon.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.StampedChunk;
import org.zinder.zircon.node.crypto.NodeCryptography;

class SavedProofTest {
    private static final Opaque PROOF =
            Opaque.of(Arrays.copyOf(new byte[] {1, 2, 3}, NodeCryptography.POSSESSION_PROOF_SIZE_BYTES));
    private static final List<StampedChunk> CHUNKS = StoreHarness.createChunks(3);

    @TempDir
    Path directory;

    @Test
    void proofOutlastsAReopeningButNotTheReuseOfItsSlot() throws IOException {
        try (StoreHarness harness = new StoreHarness(directory)) {
            harness.writeAll(CHUNKS.subList(0, 2));
            assertThat(writeProof(harness, CHUNKS.get(1))).isTrue();
            assertThat(writeProof(harness, CHUNKS.get(2))).isFalse();
        }
        try (StoreHarness harness = new StoreHarness(directory)) {
            harness.assertHoldsExactly(List.of(CHUNKS.get(0), CHUNKS.get(1).withProofs(List.of(PROOF))));

            harness.deleteChunk(CHUNKS.get(1).getKey());
            harness.writeAll(List.of(CHUNKS.get(2)));

            harness.assertHoldsExactly(List.of(CHUNKS.get(0), CHUNKS.get(2)));
        }
    }

    @Test
    void unusableProofFileAffectsNoChunk() throws IOException {
        Files.createDirectory(directory.resolve(StoreLayout.PROOF_FILE_NAME));
        try (StoreHarness harness = new StoreHarness(directory)) {
            harness.writeAll(CHUNKS);

            assertThat(writeProof(harness, CHUNKS.getFirst())).isFalse();

            harness.assertHoldsExactly(CHUNKS);
            assertThat(harness.store.getFaultCount()).isZero();
            assertThat(harness.store.isWritable()).isTrue();
        }
    }

    @Test
    void fullStoreSavesProofsOnlyOnceTheyFitTheQuota() throws IOException {
        long quotaBytes = StoreHarness.computeQuotaBytes(CHUNKS.size());
        try (StoreHarness harness = new StoreHarness(directory, quotaBytes)) {
            harness.writeAll(CHUNKS);
            assertThat(writeProof(harness, CHUNKS.getLast())).isFalse();
            harness.assertHoldsExactly(CHUNKS);

            harness.deleteChunk(CHUNKS.getFirst().getKey());

            assertThat(writeProof(harness, CHUNKS.getLast())).isTrue();
        }
        try (StoreHarness harness = new StoreHarness(directory, quotaBytes)) {
            assertThat(harness.store.getCapacityBytes()).isEqualTo(2L * Chunk.SIZE_BYTES);
        }
    }

    @Test
    void proofsUseHalfOfTheFreeSpaceReserve() throws IOException {
        assertProofIsSaved(Database.FREE_SPACE_RESERVE_BYTES / 2 + ProofFile.RECORD_SIZE_BYTES);
    }

    @Test
    void proofIsSavedAfterHalfOfTheReserveIsUsed() throws IOException {
        try (StoreHarness harness = new StoreHarness(directory)) {
            harness.writeAll(CHUNKS);
            harness.slots.usableBytes = Database.FREE_SPACE_RESERVE_BYTES / 2;
            harness.deleteChunk(CHUNKS.getFirst().getKey());

            assertThat(writeProof(harness, CHUNKS.getLast())).isFalse();
            harness.runMaintenance(1);
            assertThat(writeProof(harness, CHUNKS.getLast())).isTrue();

            harness.assertHoldsExactly(List.of(CHUNKS.get(1), CHUNKS.getLast().withProofs(List.of(PROOF))));
            assertThat(directory.resolve(StoreLayout.SLOT_FILE_NAME)).hasSize(2L * SlotFile.RECORD_SIZE_BYTES);

            // usableBytes has not risen, as if another program had taken the freed space.
            harness.deleteChunk(CHUNKS.get(1).getKey());
            assertThat(writeProof(harness, CHUNKS.getLast())).isTrue();
            assertThat(harness.store.getCapacityBytes()).isEqualTo(2L * Chunk.SIZE_BYTES);

            harness.slots.usableBytes = 2 * Database.FREE_SPACE_RESERVE_BYTES;
            harness.runMaintenance(1);
            assertThat(harness.store.getCapacityBytes()).isGreaterThan(3L * Chunk.SIZE_BYTES);
        }
    }

    @Test
    @ExpectedToFail(value = "the index needs the last free space", withExceptions = AssertionError.class)
    void proofIsSavedOnAFileSystemThatStaysFull() throws IOException {
        assertProofIsSaved(0);
    }

    private void assertProofIsSaved(long usableBytes) throws IOException {
        try (StoreHarness harness = new StoreHarness(directory)) {
            harness.writeAll(CHUNKS);
            harness.slots.usableBytes = usableBytes;
            harness.deleteChunk(CHUNKS.getFirst().getKey());

            assertThat(writeProof(harness, CHUNKS.getLast())).isTrue();
        }
    }

    private static boolean writeProof(StoreHarness harness, StampedChunk chunk) {
        return harness.<Boolean>awaitResult(callback -> harness.store.writeProof(chunk.getKey(), PROOF, callback));
    }
}
