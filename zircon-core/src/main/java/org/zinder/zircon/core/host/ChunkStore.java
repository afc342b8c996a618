package org.zinder.zircon.core.host;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.KeySummary;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.SavedEvidence.StoreIds;
import org.zinder.zircon.core.model.ScrubProgress;
import org.zinder.zircon.core.model.StampedChunk;

/**
 * The node's durable chunks. Every callback runs exactly once, and queries see fsynced chunks only. The store never
 * evicts. A query that fails calls back as if the store were empty, after it has increased {@link #getFaultCount}.
 * Callers bound the number of pending operations.
 */
public interface ChunkStore {
    /** Outlasts a restart, but differs in a new store and in a copy of this one, such as a restored backup. */
    default long getStoreId() {
        return StoreIds.UNKNOWN_ID;
    }

    /**
     * Calls back with the verified chunk, or with null if it is absent. A corrupt chunk is deleted. An unreadable one is
     * kept, but hidden from all queries until it can be read again. Both are faults.
     */
    void read(ChunkKey key, Consumer<@Nullable StampedChunk> callback);

    /** Looks {@code key} up in the index, without reading the chunk. */
    void contains(ChunkKey key, Consumer<Boolean> callback);

    /**
     * Calls back with true only after the chunk is fsynced, also if it was already stored. Calls back with false if it
     * would exceed the capacity or the write fails.
     */
    void write(StampedChunk stampedChunk, Consumer<Boolean> callback);

    /**
     * Replaces the proof of possession that {@link #read} returns with the chunk of {@code key}; {@link #write} saves
     * none. Calls back with false if the chunk is absent or the write fails. A crash or a compaction may lose the proof.
     */
    default void writeProof(ChunkKey key, Opaque proof, Consumer<Boolean> callback) {
        callback.accept(false);
    }

    /** Deletes the chunk if it is stored. The deletion need not be durable. */
    void delete(ChunkKey key, Runnable callback);

    /** Lists the first {@code maxCount} keys in {@code arc}, clockwise from its start and in key order otherwise. */
    void listKeys(Arc arc, int maxCount, Consumer<List<ChunkKey>> callback);

    /** Passes every key in {@code arc} to a {@link KeySummary.Accumulator}. A scan must not delay reads for long. */
    void summarize(Arc arc, int partCount, Consumer<List<KeySummary>> callback);

    long getChunkCount();

    /** The sum of {@link #getCostBytes} over the stored chunks. */
    long getUsedBytes();

    /** The limit of {@link #getUsedBytes}. It decreases while the file system has less space than the quota. */
    long getCapacityBytes();

    /** Increases whenever the store loses or recovers a chunk by itself, or fails to answer a query. */
    long getFaultCount();

    /** Returns the keys that {@link #read} has found damaged since the previous call, as far as a bounded queue held them. */
    default List<ChunkKey> pollDamagedKeys() {
        return List.of();
    }

    /** The progress that was saved last before the store was opened, or null if there is none. */
    default @Nullable ScrubProgress loadScrubProgress() {
        return null;
    }

    /** Does not block. A crash or a disk fault may lose the latest calls, which only repeats some reads. */
    default void saveScrubProgress(ScrubProgress progress) {}

    /** False while writes and deletions fail because of the disk. The store probes the disk and recovers by itself. */
    default boolean isWritable() {
        return true;
    }

    default boolean hasSpaceFor(ChunkKey key) {
        return getUsedBytes() + getCostBytes(key) <= getCapacityBytes();
    }

    /** The bytes that a chunk costs to store and to repair. In the simulator one key represents many chunks. */
    default long getCostBytes(ChunkKey key) {
        return Chunk.SIZE_BYTES;
    }
}
