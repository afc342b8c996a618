package org.zinder.zircon.node.store;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the slot file and the index consistent: runs transactions, rebuilds a corrupt index and shrinks the file to its
 * quota. Synchronized methods block on the disk; the others are safe for the node's thread.
 */
final class Database {
    /** Bounds the write-ahead log of one transaction, and the time for which it holds a pool thread. */
    static final int MAX_CHANGES_PER_TRANSACTION = 64;

    /** The store stops growing when the file system has only this much left, so that the index can still commit. */
    static final long FREE_SPACE_RESERVE_BYTES = 64 << 20;

    /** At one step a second, a store of 50 GB is audited once a day. */
    static final int AUDITED_SLOTS_PER_STEP = 16;

    private static final Logger LOG = LoggerFactory.getLogger(Database.class);

    private final Path directory;
    private final SlotFile slots;
    private final long quotaSlotCount;
    private final List<IndexReader> readers;
    private final AtomicLong faultCount = new AtomicLong();

    private @Nullable ChunkIndex index;
    private boolean closed;

    /** Starts anywhere, so that a node that restarts often still audits all of its slots. */
    private long auditCursor = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);

    private volatile boolean failing;
    private volatile boolean corrupt;
    private volatile boolean complete;
    private volatile Occupancy occupancy = Occupancy.EMPTY;
    private volatile long slotLimit;

    interface Changes {
        void apply(Transaction transaction) throws IOException, SQLException;
    }

    Database(Path directory, SlotFile slots, long quotaBytes, List<IndexReader> readers) {
        this.directory = directory;
        this.slots = slots;
        this.quotaSlotCount = StoreLayout.getSlotLimit(quotaBytes);
        this.readers = readers;
    }

    /** Whether the index is open and describes every record, so that a key that it lacks is absent. */
    boolean isComplete() {
        return complete && !corrupt;
    }

    long getChunkCount() {
        return occupancy.getChunkCount();
    }

    /** The number of slots that the quota and the file system's free space allow. */
    long getSlotLimit() {
        return slotLimit;
    }

    long getFaultCount() {
        return faultCount.get();
    }

    void recordFault() {
        faultCount.incrementAndGet();
    }

    /** If {@code failure} shows that the index is corrupt, the next {@link #runMaintenance} replaces it. */
    void reportFailure(Exception failure) {
        if (!SqlConnection.isCorruption(failure)) {
            if (!failing) {
                failing = true;
                LOG.warn("The chunk store in {} has a disk error and will retry: {}", directory, failure.toString());
            }
        } else if (!corrupt) {
            corrupt = true;
            recordFault();
            LOG.warn("The chunk index in {} is corrupt and will be rebuilt: {}", directory, failure.toString());
        }
    }

    /** Returns true once {@code changes} are durable. After false they are rolled back. */
    synchronized boolean commitChanges(Changes changes) {
        if (!isComplete()) {
            return false;
        }
        try {
            runTransaction(changes);
            return true;
        } catch (IOException | SQLException | RuntimeException e) {
            reportFailure(e);
            return false;
        } finally {
            updateSlotLimit();
        }
    }

    /** Does a bounded amount of recovery, auditing or compaction, and returns whether to call it again at once. */
    synchronized boolean runMaintenance() {
        if (closed) {
            return false;
        }
        boolean replacesIndex = corrupt;
        try {
            if (replacesIndex) {
                closeIndex();
                StoreLayout.deleteIndex(directory);
                occupancy = Occupancy.EMPTY;
                corrupt = false;
            }
            ChunkIndex writer = index == null ? openIndex() : index;
            if (!complete) {
                return indexRecords();
            }
            auditIndex(writer);
            return compactSlots();
        } catch (IOException | SQLException | RuntimeException e) {
            reportFailure(e);
            // A fresh index that is corrupt again means a failing disk, which must not cause a busy loop.
            return corrupt && !replacesIndex;
        } finally {
            updateSlotLimit();
        }
    }

    synchronized void close() throws IOException {
        closed = true;
        closeIndex();
        slots.close();
    }

    private ChunkIndex openIndex() throws IOException, SQLException {
        ChunkIndex opened = ChunkIndex.openWriter(directory);
        index = opened;
        try {
            occupancy = new Occupancy(opened.getSlotCount(), opened.countFreeSlots());
            if (occupancy.slotCount() > slots.getSlotCount() || occupancy.getChunkCount() < 0) {
                throw SqlConnection.createCorruptionError("the index describes more slots than the file has");
            }
            for (IndexReader reader : readers) {
                reader.replaceIndex(new ChunkIndex(directory));
            }
            return opened;
        } catch (IOException | SQLException e) {
            closeIndex();
            throw e;
        }
    }

    private void closeIndex() {
        complete = false;
        readers.forEach(reader -> reader.replaceIndex(null));
        if (index != null) {
            index.close();
            index = null;
        }
    }

    /** The same step adopts the few records that a crash left unindexed, and rebuilds a deleted index. */
    private boolean indexRecords() throws IOException, SQLException {
        long fileSlotCount = slots.getSlotCount();
        long endSlot = Math.min(fileSlotCount, occupancy.slotCount() + MAX_CHANGES_PER_TRANSACTION);
        if (occupancy.slotCount() < endSlot) {
            runTransaction(transaction -> transaction.indexRecords(endSlot));
        }
        if (endSlot == fileSlotCount) {
            complete = true;
            LOG.info("The chunk store holds {} chunks", getChunkCount());
        }
        return !complete || needsCompaction();
    }

    /** SQLite has no page checksums, so one flipped bit can hide keys from lookups without causing an error. */
    private void auditIndex(ChunkIndex writer) throws SQLException {
        long startSlot = auditCursor % Math.max(1, occupancy.slotCount());
        auditCursor = Math.min(startSlot + AUDITED_SLOTS_PER_STEP, occupancy.slotCount());
        writer.auditSlots(startSlot, auditCursor);
    }

    private boolean compactSlots() throws IOException, SQLException {
        if (needsCompaction()) {
            long count = Math.min(occupancy.slotCount() - quotaSlotCount, MAX_CHANGES_PER_TRANSACTION);
            runTransaction(transaction -> transaction.compactSlots(count));
            slots.truncate(occupancy.slotCount());
        }
        return needsCompaction();
    }

    /** The file exceeds the quota only after an operator has lowered it. */
    private boolean needsCompaction() {
        return occupancy.slotCount() > quotaSlotCount && occupancy.freeSlotCount() > 0;
    }

    private void runTransaction(Changes changes) throws IOException, SQLException {
        if (index == null) {
            throw new SQLException("the chunk index is closed");
        }
        try {
            Transaction transaction = new Transaction(index, slots, occupancy);
            changes.apply(transaction);
            occupancy = transaction.commit();
            faultCount.addAndGet(transaction.getLostChunkCount());
        } catch (IOException | SQLException | RuntimeException e) {
            index.rollBackTransaction();
            throw e;
        }
        if (failing) {
            failing = false;
            LOG.info("The chunk store in {} can write again", directory);
        }
    }

    private void updateSlotLimit() {
        long growthSlotCount =
                Math.max(0, slots.getUsableBytes() - FREE_SPACE_RESERVE_BYTES) / StoreLayout.SLOT_COST_BYTES;
        slotLimit = Math.min(quotaSlotCount, occupancy.slotCount() + growthSlotCount);
    }
}
