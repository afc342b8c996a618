package org.zinder.zircon.node.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.ChunkStore;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.KeySummary;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.ScrubProgress;
import org.zinder.zircon.core.model.StampedChunk;

/**
 * The chunk store of a real node. Lookups, scans and commits have separate queues on a shared pool, so a store uses at
 * most three of its threads and owns none. While the index is being rebuilt, the store serves the chunks that it has
 * found, refuses changes, and counts every other answer as a fault.
 */
public final class SqliteChunkStore implements ChunkStore, Closeable {
    /** How often a poll of the capacity measures the free space, audits the index and retries a failed recovery. */
    private static final long MAINTENANCE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    /** A rebuild of up to 128 MiB finishes inside {@link #open}. A longer one continues in the background. */
    private static final int MAX_STEPS_AT_OPEN = 64;

    /** Further damaged keys are not reported until the next poll. */
    private static final int MAX_DAMAGED_KEY_COUNT = 4096;

    private final SlotFile slots;
    private final ProofFile proofFile;
    private final long storeId;
    private final Executor nodeThread;
    private final IndexReader lookups;
    private final IndexReader scans;
    private final Database database;
    private final GroupCommitter committer;
    private final ScrubProgressFile scrubProgressFile;
    private final @Nullable ScrubProgress scrubProgressAtOpen;
    private final long lossCountAtOpen;
    private final SummaryCache summaryCache = new SummaryCache();
    private final BlockingQueue<ChunkKey> damagedKeys = new LinkedBlockingQueue<>(MAX_DAMAGED_KEY_COUNT);
    private volatile long lastMaintenanceNanos = System.nanoTime();

    SqliteChunkStore(
            Path directory,
            @Nullable Path watermarkFile,
            SlotFile slots,
            long quotaBytes,
            Executor ioExecutor,
            Executor nodeThread,
            LongSupplier nanoClock) {
        this.slots = slots;
        this.proofFile = new ProofFile(directory);
        this.storeId = StoreLayout.readStoreId(directory);
        this.nodeThread = nodeThread;
        this.lookups = new IndexReader(ioExecutor, this::reportFailure);
        this.scans = new IndexReader(ioExecutor, this::reportFailure);
        this.database = new Database(
                directory,
                new WatermarkFile(watermarkFile),
                slots,
                proofFile,
                quotaBytes,
                List.of(lookups, scans),
                nanoClock);
        this.committer = new GroupCommitter(database, ioExecutor);
        for (int step = 0; database.runMaintenance(); step++) {
            if (step == MAX_STEPS_AT_OPEN) {
                committer.scheduleStep();
                break;
            }
        }
        this.scrubProgressFile = new ScrubProgressFile(directory);
        this.scrubProgressAtOpen = scrubProgressFile.readProgress();
        this.lossCountAtOpen = database.getLossCount();
    }

    /**
     * Opens or creates a store. A corrupt index, or a full or read-only disk, does not make this fail.
     *
     * @param watermarkFile a file outside {@code directory}, in which the store records its commit number and slot count
     * @param quotaBytes the limit of the total size of the files in {@code directory}
     * @param ioExecutor runs blocking disk operations; reads pass commits only if it has several threads
     * @param nodeThread runs the callbacks
     */
    public static SqliteChunkStore open(
            Path directory, Path watermarkFile, long quotaBytes, Executor ioExecutor, Executor nodeThread)
            throws IOException {
        SqliteLibrary.load();
        StoreLayout.prepareDirectory(directory);
        return new SqliteChunkStore(
                directory,
                watermarkFile,
                new SlotFile(directory),
                quotaBytes,
                ioExecutor,
                nodeThread,
                System::nanoTime);
    }

    @Override
    public void read(ChunkKey key, Consumer<@Nullable StampedChunk> callback) {
        Runnable onFailure = () -> deliverFault(() -> callback.accept(null));
        lookups.submit(
                index -> {
                    OptionalLong slot = findSlot(index, key);
                    if (slot.isPresent()) {
                        readSlot(slot.getAsLong(), key, callback, onFailure);
                    } else if (isQuarantined(index, key)) {
                        verifyInWriter(key, callback, onFailure);
                    } else {
                        deliver(() -> callback.accept(null));
                    }
                },
                onFailure);
    }

    @Override
    public void contains(ChunkKey key, Consumer<Boolean> callback) {
        lookups.submit(
                index -> {
                    boolean isStored = findSlot(index, key).isPresent();
                    if (isStored ? !database.isReadable() : isQuarantined(index, key)) {
                        deliverFault(() -> callback.accept(false));
                    } else {
                        deliver(() -> callback.accept(isStored));
                    }
                },
                () -> deliverFault(() -> callback.accept(false)));
    }

    @Override
    public void write(StampedChunk stampedChunk, Consumer<Boolean> callback) {
        int stampBytes = stampedChunk.stamp().getSizeBytes();
        if (stampBytes != StampedChunk.STAMP_SIZE_BYTES) {
            throw new IllegalArgumentException(
                    "a stamp has " + StampedChunk.STAMP_SIZE_BYTES + " bytes, got " + stampBytes);
        }
        committer.submit(
                transaction -> {
                    boolean fits = transaction.putChunk(stampedChunk, database.getSlotLimit());
                    return () -> deliverChange(stampedChunk.getKey(), () -> callback.accept(fits));
                },
                () -> deliverChange(stampedChunk.getKey(), () -> callback.accept(false)));
    }

    @Override
    public void writeProof(ChunkKey key, Opaque proof, Consumer<Boolean> callback) {
        proofFile.markInUse();
        committer.submit(
                transaction -> {
                    OptionalLong slot = transaction.findSlot(key);
                    boolean written = slot.isPresent()
                            && slots.isAtPath()
                            && database.requestProofSpace()
                            && proofFile.writeProof(slot.getAsLong(), key, proof);
                    return () -> deliver(() -> callback.accept(written));
                },
                () -> deliver(() -> callback.accept(false)));
    }

    @Override
    public void delete(ChunkKey key, Runnable callback) {
        committer.submit(
                transaction -> {
                    transaction.deleteChunk(key);
                    return () -> deliverChange(key, callback);
                },
                () -> deliverChange(key, callback));
    }

    @Override
    public void listKeys(Arc arc, int maxCount, Consumer<List<ChunkKey>> callback) {
        List<ChunkKey> keys = new ArrayList<>();
        continueScan(
                new KeyScan(arc, maxCount, keys::add), () -> callback.accept(keys), () -> callback.accept(List.of()));
    }

    @Override
    public void summarize(Arc arc, int partCount, Consumer<List<KeySummary>> callback) {
        SummaryScan scan = new SummaryScan(arc, partCount, summaryCache);
        continueScan(
                scan,
                () -> callback.accept(scan.getSummaries()),
                () -> callback.accept(Collections.nCopies(partCount, KeySummary.EMPTY)));
    }

    @Override
    public long getStoreId() {
        return storeId;
    }

    @Override
    public long getChunkCount() {
        return database.getChunkCount();
    }

    @Override
    public long getUsedBytes() {
        return getChunkCount() * Chunk.SIZE_BYTES;
    }

    @Override
    public long getCapacityBytes() {
        // A node that believes it is full stops writing, so only this poll can discover that space has returned.
        long nowNanos = System.nanoTime();
        if (nowNanos - lastMaintenanceNanos > MAINTENANCE_INTERVAL_NANOS) {
            lastMaintenanceNanos = nowNanos;
            committer.scheduleStep();
        }
        return Math.max(0, database.getSlotLimit() - database.getQuarantinedSlotCount()) * Chunk.SIZE_BYTES;
    }

    @Override
    public long getFaultCount() {
        return database.getFaultCount();
    }

    @Override
    public @Nullable ScrubProgress loadScrubProgress() {
        return scrubProgressAtOpen;
    }

    @Override
    public void saveScrubProgress(ScrubProgress progress) {
        committer.runBetweenCommits(() -> {
            if (slots.isAtPath()) {
                scrubProgressFile.writeProgress(progress);
            }
        });
    }

    @Override
    public List<ChunkKey> pollDamagedKeys() {
        List<ChunkKey> keys = new ArrayList<>();
        damagedKeys.drainTo(keys);
        return keys;
    }

    @Override
    public boolean isWritable() {
        return database.isWritable();
    }

    public DiskHealth getHealth() {
        return database.getHealth();
    }

    /**
     * Whether the store was new or had lost slots or commits when it was opened. Each later opening reports that too,
     * until {@link #acknowledgeChunkLoss} is called.
     */
    public boolean hasLostChunks() {
        return lossCountAtOpen > 0;
    }

    /** Call this once no durable state relies on the lost chunks. Blocks on the disk. */
    public void acknowledgeChunkLoss() {
        database.deleteLossMarker();
    }

    /**
     * Whether the disk has been mounted again, or the slot file was deleted, replaced or truncated since the opening.
     * Accesses the file system.
     */
    public boolean needsReopen() {
        return slots.needsReopen() || database.getLossCount() > lossCountAtOpen;
    }

    /** Waits for the running commit. Queued and later operations fail. */
    @Override
    public void close() throws IOException {
        scrubProgressFile.close();
        database.close();
    }

    private OptionalLong findSlot(ChunkIndex index, ChunkKey key) throws SQLException {
        boolean isComplete = database.isComplete();
        OptionalLong slot = index.findSlot(key);
        if (slot.isEmpty() && !isComplete) {
            database.recordFault();
        }
        return slot;
    }

    private boolean isQuarantined(ChunkIndex index, ChunkKey key) throws SQLException {
        return database.getQuarantinedSlotCount() > 0
                && index.getQuarantine().findSlot(key).isPresent();
    }

    private void readSlot(long slot, ChunkKey key, Consumer<@Nullable StampedChunk> callback, Runnable onFailure)
            throws IOException {
        try {
            StampedChunk stored = slots.readVerified(slot, key);
            if (stored == null) {
                verifyInWriter(key, callback, onFailure);
            } else {
                StampedChunk proven = proofFile.attachProof(slot, stored);
                deliver(() -> callback.accept(proven));
            }
        } catch (UnreadableSlotException e) {
            verifyInWriter(key, callback, () -> {
                database.reportQuarantineFailure(e);
                onFailure.run();
            });
        }
    }

    /** A concurrent write can have moved or repaired the chunk, so only the writer may conclude that it is damaged. */
    private void verifyInWriter(ChunkKey key, Consumer<@Nullable StampedChunk> callback, Runnable onFailure) {
        committer.submit(
                transaction -> {
                    int faultCount = transaction.getFaultCount();
                    StampedChunk stored = transaction.verifyChunk(key);
                    if (stored == null && transaction.getFaultCount() > faultCount) {
                        var _ = damagedKeys.offer(key);
                    }
                    return () -> deliver(() -> callback.accept(stored));
                },
                onFailure);
    }

    private void continueScan(PagedScan scan, Runnable onSuccess, Runnable onFailure) {
        scans.submit(
                index -> {
                    summaryCache.clearAfterFault(database.getFaultCount());
                    if (!database.isComplete() || !database.isReadable()) {
                        deliverFault(onFailure);
                    } else if (scan.visitPage(index)) {
                        deliver(onSuccess);
                    } else {
                        continueScan(scan, onSuccess, onFailure);
                    }
                },
                () -> deliverFault(onFailure));
    }

    private void reportFailure(Exception failure) {
        database.reportFailure(failure);
        committer.scheduleStep();
    }

    private void deliverChange(ChunkKey key, Runnable callback) {
        summaryCache.invalidateKey(key);
        deliver(callback);
    }

    private void deliverFault(Runnable callback) {
        database.recordFault();
        deliver(callback);
    }

    private void deliver(Runnable callback) {
        SerialExecutor.executeUnlessShutDown(nodeThread, callback);
    }
}
