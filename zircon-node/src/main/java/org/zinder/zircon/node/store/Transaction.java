package org.zinder.zircon.node.store;

import java.io.IOException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.StampedChunk;

/**
 * A group of changes that share one commit. Records are synced before the index commits, and a slot is overwritten only
 * if the committed index calls it free, so a crash at any point leaves every indexed chunk intact.
 */
final class Transaction {
    private final ChunkIndex index;
    private final SlotFile slots;

    /** These join the free list at the commit. Until then a rollback or a crash would put them back in use. */
    private final Set<Long> releasedSlots = new HashSet<>();

    private long slotCount;
    private long freeSlotCount;
    private int lostChunkCount;
    private boolean needsSync;

    Transaction(ChunkIndex index, SlotFile slots, Occupancy occupancy) throws IOException, SQLException {
        this.index = index;
        this.slots = slots;
        this.slotCount = occupancy.slotCount();
        this.freeSlotCount = occupancy.freeSlotCount();
        index.beginTransaction();
    }

    /** Returns false if the chunk is new and no slot below {@code slotLimit} is available. */
    boolean putChunk(StampedChunk stampedChunk, long slotLimit) throws IOException, SQLException {
        OptionalLong existingSlot = index.findSlot(stampedChunk.getKey());
        if (existingSlot.isPresent()) {
            StampedChunk stored = slots.readVerified(existingSlot.getAsLong(), stampedChunk.getKey());
            if (stored != null) {
                // The page cache may hold bytes whose fsync failed. Writing them again makes this fsync cover them.
                writeRecord(existingSlot.getAsLong(), stored);
                return true;
            }
            dropDamagedChunk(stampedChunk.getKey());
        }
        long slot = index.findLowestFreeSlot().orElse(slotCount);
        if (slot >= slotLimit) {
            return false;
        }
        if (slot > slotCount) {
            throw SqlConnection.createCorruptionError("the index holds a free slot beyond the end of the file");
        }
        index.insertChunk(stampedChunk.getKey(), slot);
        if (index.deleteFreeSlot(slot)) {
            freeSlotCount--;
        } else {
            slotCount++;
        }
        writeRecord(slot, stampedChunk);
        return true;
    }

    void deleteChunk(ChunkKey key) throws SQLException {
        OptionalLong slot = index.findSlot(key);
        if (slot.isPresent()) {
            index.deleteChunk(key);
            releasedSlots.add(slot.getAsLong());
        }
    }

    /** Reads a chunk with no write in progress, and drops it if it is damaged. */
    @Nullable
    StampedChunk verifyChunk(ChunkKey key) throws IOException, SQLException {
        OptionalLong slot = index.findSlot(key);
        if (slot.isEmpty()) {
            return null;
        }
        StampedChunk stored = slots.readVerified(slot.getAsLong(), key);
        if (stored == null) {
            dropDamagedChunk(key);
        }
        return stored;
    }

    /** Extends the index by the slots below {@code endSlot} that it does not describe yet. */
    void indexRecords(long endSlot) throws IOException, SQLException {
        for (; slotCount < endSlot; slotCount++) {
            StampedChunk stored = slots.read(slotCount);
            if (stored == null || index.findSlot(stored.getKey()).isPresent()) {
                releasedSlots.add(slotCount);
            } else {
                index.insertChunk(stored.getKey(), slotCount);
                // The process that wrote the record may have died before its fsync.
                needsSync = true;
            }
        }
    }

    /** Removes up to {@code maxCount} slots from the end, by moving their chunks into free slots. */
    void compactSlots(long maxCount) throws IOException, SQLException {
        for (long count = 0; count < maxCount && freeSlotCount > 0; count++) {
            long lastSlot = --slotCount;
            if (index.deleteFreeSlot(lastSlot)) {
                freeSlotCount--;
                continue;
            }
            StampedChunk stored = slots.read(lastSlot);
            boolean isIntact = stored != null && index.findSlot(stored.getKey()).orElse(-1) == lastSlot;
            index.deleteChunkAt(lastSlot);
            if (stored == null || !isIntact) {
                lostChunkCount++;
            } else if (!putChunk(stored, slotCount)) {
                throw SqlConnection.createCorruptionError("the index has fewer free slots than it counted");
            }
        }
    }

    Occupancy commit() throws IOException, SQLException {
        for (long slot : releasedSlots) {
            index.insertFreeSlot(slot);
        }
        if (needsSync) {
            slots.sync();
        }
        index.commitTransaction();
        return new Occupancy(slotCount, freeSlotCount + releasedSlots.size());
    }

    int getLostChunkCount() {
        return lostChunkCount;
    }

    private void dropDamagedChunk(ChunkKey key) throws SQLException {
        deleteChunk(key);
        lostChunkCount++;
    }

    private void writeRecord(long slot, StampedChunk stampedChunk) throws IOException {
        needsSync = true;
        slots.write(slot, stampedChunk);
    }
}
