package org.zinder.zircon.node.transfer;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.zinder.zircon.core.file.Stripe;
import org.zinder.zircon.core.model.Chunk;

/**
 * Limits the chunks that all transfers of a node hold. A transfer waits for its minimum, and takes more for read-ahead
 * only while a reserve stays free, so that neither a video nor paused readers lock out a new request.
 */
final class MemoryBudget {
    static final long MIN_CAPACITY_BYTES = 2L * Stripe.MAX_CHUNK_COUNT * Chunk.SIZE_BYTES;

    private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(20);

    /** Fits a 7 MB document. A transfer that holds less leaves 25% of the budget free, and any other 40%. */
    private static final int FAIR_SHARE_CHUNK_COUNT = 4 * Stripe.MAX_CHUNK_COUNT;

    private final Semaphore freeChunks;
    private final int capacityChunkCount;

    MemoryBudget(long capacityBytes) {
        if (capacityBytes < MIN_CAPACITY_BYTES) {
            throw new IllegalArgumentException(
                    "capacityBytes must be at least " + MIN_CAPACITY_BYTES + ", got " + capacityBytes);
        }
        capacityChunkCount = Math.toIntExact(capacityBytes / Chunk.SIZE_BYTES);
        freeChunks = new Semaphore(capacityChunkCount, true);
    }

    void acquire(int chunkCount) throws IOException {
        if (!Blocking.await(
                () -> freeChunks.tryAcquire(chunkCount, ADMISSION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))) {
            throw new TransferException(
                    TransferException.Reason.RETRY_LATER, "other transfers occupy the node's memory budget");
        }
    }

    boolean tryAcquireExtra(int chunkCount, int heldChunkCount) {
        int reservedChunkCount = capacityChunkCount * (heldChunkCount < FAIR_SHARE_CHUNK_COUNT ? 25 : 40) / 100;
        return freeChunks.availablePermits() - chunkCount >= reservedChunkCount
                && !freeChunks.hasQueuedThreads()
                && freeChunks.tryAcquire(chunkCount);
    }

    void release(int chunkCount) {
        freeChunks.release(chunkCount);
    }
}
