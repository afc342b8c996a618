package org.zinder.zircon.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.node.store.StoreHarness.LARGE_QUOTA_BYTES;
import static org.zinder.zircon.node.store.StoreHarness.computeQuotaBytes;
import static org.zinder.zircon.node.store.StoreHarness.createChunks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.StampedChunk;

/** A store of {@link #STORED_CHUNKS}, in slot order, on a disk that returns errors. */
class DiskErrorTest {
    private static final List<StampedChunk> ALL_CHUNKS = createChunks(100);
    private static final List<StampedChunk> STORED_CHUNKS = ALL_CHUNKS.subList(0, 80);
    private static final List<StampedChunk> NEW_CHUNKS = ALL_CHUNKS.subList(80, 100);
    private static final ChunkKey FIRST_KEY = STORED_CHUNKS.getFirst().getKey();
    private static final FaultySlotFile.Hook DISK_ERROR = () -> {
        throw new IOException("Input/output error");
    };

    @TempDir
    private Path directory;

    @BeforeEach
    void fillStore() throws IOException {
        try (StoreHarness harness = new StoreHarness(directory)) {
            harness.writeAll(STORED_CHUNKS);
        }
    }

    @Test
    void chunkIsServedAgainAfterATransientReadError() throws IOException {
        try (StoreHarness harness = new StoreHarness(directory, LARGE_QUOTA_BYTES, _ -> true)) {
            assertThat(harness.readChunk(FIRST_KEY)).isNull();
            assertThat(harness.store.getFaultCount()).isPositive();

            harness.slots.isSlotUnreadable = _ -> false;
            harness.assertHoldsExactly(STORED_CHUNKS);
        }
    }

    @Test
    void scrubAndWritesDuringAReadOutageLoseNoChunkAcrossARestart() throws IOException {
        try (StoreHarness harness = new StoreHarness(directory, LARGE_QUOTA_BYTES, _ -> true)) {
            assertThat(STORED_CHUNKS).allMatch(chunk -> harness.readChunk(chunk.getKey()) == null);
            harness.writeAll(NEW_CHUNKS);
        }
        try (StoreHarness harness = new StoreHarness(directory)) {
            assertThat(harness.store.getChunkCount()).isEqualTo(ALL_CHUNKS.size());
            harness.assertHoldsExactly(ALL_CHUNKS);
        }
    }

    @Test
    void rebuildDuringAReadOutageLosesNoChunk() throws IOException {
        StoreLayout.deleteIndex(directory);
        try (StoreHarness harness = new StoreHarness(directory, LARGE_QUOTA_BYTES, _ -> true)) {
            harness.writeAll(NEW_CHUNKS);

            harness.slots.isSlotUnreadable = _ -> false;
            harness.runMaintenance(Database.MAX_STEPS_PER_QUARANTINE_RETRY);
            harness.assertHoldsExactly(ALL_CHUNKS);
        }
    }

    @Test
    void compactionWaitsForAnUnreadableChunk() throws IOException {
        try (StoreHarness harness = new StoreHarness(directory, computeQuotaBytes(70), slot -> slot == 75)) {
            STORED_CHUNKS.subList(0, 10).forEach(chunk -> harness.deleteChunk(chunk.getKey()));

            harness.slots.isSlotUnreadable = _ -> false;
            harness.assertHoldsExactly(STORED_CHUNKS.subList(10, 80));
            assertThat(harness.slots.getSlotCount()).isEqualTo(70);
        }
    }

    @Test
    void chunkOnABadSectorIsNoReplicaAndIsNeverDeniedUntilRepairReplacesIt() throws IOException {
        try (StoreHarness harness = new StoreHarness(directory, LARGE_QUOTA_BYTES, slot -> slot == 0)) {
            assertThat(harness.readChunk(FIRST_KEY)).isNull();
            harness.assertHoldsExactly(STORED_CHUNKS.subList(1, 80));
            long faultCount = harness.store.getFaultCount();
            assertThat(harness.containsKey(FIRST_KEY)).isFalse();
            assertThat(harness.readChunk(FIRST_KEY)).isNull();
            assertThat(harness.store.getFaultCount()).isEqualTo(faultCount + 2);

            harness.writeAll(ALL_CHUNKS);
            harness.assertHoldsExactly(ALL_CHUNKS);
            assertThat(harness.store.getHealth()).isEqualTo(new DiskHealth(false, false, 1));
        }
    }

    @Test
    void retriesOfABadSectorBackOff() throws IOException {
        AtomicInteger readCount = new AtomicInteger();
        try (StoreHarness harness =
                new StoreHarness(directory, LARGE_QUOTA_BYTES, _ -> readCount.incrementAndGet() > 0)) {
            assertThat(harness.readChunk(FIRST_KEY)).isNull();
            harness.runMaintenance(500);
            assertThat(readCount.get()).isBetween(5, 20);
        }
    }

    @Test
    void unwritableDiskIsReportedAsFailingUntilAProbeSucceeds() throws IOException {
        try (StoreHarness harness = new StoreHarness(directory)) {
            harness.slots.beforeSync = DISK_ERROR;
            assertThat(harness.writeChunk(NEW_CHUNKS.getFirst())).isFalse();
            harness.runMaintenance(2 * Database.STEPS_PER_PROBE);
            assertThat(harness.store.getHealth()).isEqualTo(new DiskHealth(true, false, 0));
            assertThat(harness.store.isWritable()).isFalse();

            harness.slots.beforeSync = () -> {};
            harness.runMaintenance(Database.STEPS_PER_PROBE);
            assertThat(harness.store.getHealth()).isEqualTo(DiskHealth.HEALTHY);
            assertThat(harness.store.isWritable()).isTrue();
            harness.assertHoldsExactly(STORED_CHUNKS);
        }
    }

    @Test
    void deadDiskConfirmsNoReplicaFromItsCachedIndex() throws IOException {
        try (StoreHarness harness = new StoreHarness(directory, LARGE_QUOTA_BYTES, _ -> true)) {
            harness.slots.beforeSync = DISK_ERROR;
            // The read's quarantine shares the commit that the write makes fail.
            harness.store.read(FIRST_KEY, _ -> {});
            assertThat(harness.writeChunk(NEW_CHUNKS.getFirst())).isFalse();
            assertThat(harness.containsKey(STORED_CHUNKS.getLast().getKey())).isFalse();
            assertThat(harness.listKeys(Arc.WHOLE_RING, 10)).isEmpty();
            assertThat(harness.store.getHealth().failing()).isTrue();

            harness.slots.beforeSync = () -> {};
            harness.slots.isSlotUnreadable = _ -> false;
            harness.runMaintenance(Database.STEPS_PER_PROBE);
            harness.assertHoldsExactly(STORED_CHUNKS);
        }
    }
}
