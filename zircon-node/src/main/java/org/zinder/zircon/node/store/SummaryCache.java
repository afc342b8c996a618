package org.zinder.zircon.node.store;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.KeySummary;

/**
 * The summaries of disjoint blocks of consecutive keys. Each neighbor asks for a summary of most of the store, and
 * without this cache a few such scans of 50 GB together outlast their timeout. The scan thread adds blocks, and the
 * writer invalidates them.
 */
final class SummaryCache {
    /** About 2 MiB, and four times the blocks of 50 GB. Inserts split blocks, so a full cache is cleared. */
    private static final int MAX_BLOCK_COUNT = 12_288;

    private final TreeMap<byte[], Block> blocksByLowerBound = new TreeMap<>(Arrays::compareUnsigned);
    private long changeCount;
    private long faultCount;

    /** The keys above the block's lower bound, up to and including {@code last}. */
    record Block(ChunkKey last, KeySummary summary) {}

    /** The block that has the first key above {@code lowerBound}, or else the next block, with its lower bound. */
    synchronized Map.@Nullable Entry<byte[], Block> findBlock(byte[] lowerBound) {
        Map.Entry<byte[], Block> floor = blocksByLowerBound.floorEntry(lowerBound);
        return floor != null && Arrays.compareUnsigned(floor.getValue().last.toBytes(), lowerBound) > 0
                ? floor
                : blocksByLowerBound.higherEntry(lowerBound);
    }

    synchronized long getChangeCount() {
        return changeCount;
    }

    /** Has no effect if the store has changed since {@link #getChangeCount} returned {@code expectedChangeCount}. */
    synchronized void addBlock(byte[] lowerBound, Block block, long expectedChangeCount) {
        if (blocksByLowerBound.size() == MAX_BLOCK_COUNT) {
            blocksByLowerBound.clear();
        }
        if (changeCount == expectedChangeCount) {
            blocksByLowerBound.put(lowerBound, block);
        }
    }

    /** Call it after the transaction that may have added or removed {@code key}, and before its callback. */
    synchronized void invalidateKey(ChunkKey key) {
        changeCount++;
        Map.Entry<byte[], Block> lower = blocksByLowerBound.lowerEntry(key.toBytes());
        if (lower != null && lower.getValue().last.compareTo(key) >= 0) {
            blocksByLowerBound.remove(lower.getKey());
        }
    }

    /** Every other change of the keys counts as a fault. */
    synchronized void clearAfterFault(long currentFaultCount) {
        if (faultCount != currentFaultCount) {
            faultCount = currentFaultCount;
            blocksByLowerBound.clear();
        }
    }
}
