package org.zinder.zircon.node.transfer;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.zinder.zircon.core.client.InsertResult;
import org.zinder.zircon.core.file.Stripe;
import org.zinder.zircon.core.model.Chunk;

/** Keeps a bounded number of inserts in flight, retries them, and tracks the prefix of chunks that is saved. */
final class InsertWindow implements AutoCloseable {
    private static final int MIN_IN_FLIGHT_COUNT = 32;

    /** About 10 MB, or four seconds of a 20 Mbit/s uplink. */
    private static final int MAX_IN_FLIGHT_COUNT = 320;

    /** How far the upload may advance past its oldest unsaved chunk. */
    private static final int MAX_TRACKED_COUNT = 4096;

    /** The session has already retried each insert for many seconds before it reports a failure. */
    private static final int MAX_ATTEMPTS = 2;

    /** The encoder's stripe is charged here too. */
    private static final int BASE_CHUNK_COUNT = Stripe.MAX_CHUNK_COUNT + MIN_IN_FLIGHT_COUNT;

    private final CallerThreadSession session;
    private final MemoryBudget budget;
    private final Deque<Insert> inserts = new ArrayDeque<>();
    private int inFlightCount;
    private int extraChunkCount;
    private InsertResult result = InsertResult.SAVED;

    private static final class Insert {
        final Runnable onPrefixSaved;
        int attemptCount;
        boolean saved;

        Insert(Runnable onPrefixSaved) {
            this.onPrefixSaved = onPrefixSaved;
        }
    }

    InsertWindow(ChunkNetwork.Session session, MemoryBudget budget) throws IOException {
        this.session = new CallerThreadSession(session);
        this.budget = budget;
        budget.acquire(BASE_CHUNK_COUNT);
    }

    /** Waits for space and starts the insert. {@code onPrefixSaved} runs when it and all earlier chunks are saved. */
    void insertChunk(Chunk chunk, Runnable onPrefixSaved) throws IOException {
        session.runReadyCallbacks();
        while (result == InsertResult.SAVED && !tryReserveSlot()) {
            session.awaitCallbacks();
        }
        TransferException.requireSaved(result);
        inFlightCount++;
        inserts.add(new Insert(onPrefixSaved));
        sendInsert(inserts.getLast(), chunk);
    }

    void awaitAllSaved() throws IOException {
        while (result == InsertResult.SAVED && inFlightCount > 0) {
            session.awaitCallbacks();
        }
        TransferException.requireSaved(result);
    }

    @Override
    public void close() {
        session.close();
        budget.release(BASE_CHUNK_COUNT + extraChunkCount);
    }

    private boolean tryReserveSlot() {
        if (inserts.size() >= MAX_TRACKED_COUNT || inFlightCount >= MAX_IN_FLIGHT_COUNT) {
            return false;
        }
        if (inFlightCount >= MIN_IN_FLIGHT_COUNT + extraChunkCount
                && budget.tryAcquireExtra(1, BASE_CHUNK_COUNT + extraChunkCount)) {
            extraChunkCount++;
        }
        return inFlightCount < MIN_IN_FLIGHT_COUNT + extraChunkCount;
    }

    private void sendInsert(Insert insert, Chunk chunk) {
        insert.attemptCount++;
        session.insert(chunk, chunkResult -> {
            if (chunkResult == InsertResult.SAVED) {
                markSaved(insert);
            } else if (insert.attemptCount < MAX_ATTEMPTS) {
                sendInsert(insert, chunk);
            } else {
                result = chunkResult;
            }
        });
    }

    private void markSaved(Insert insert) {
        insert.saved = true;
        inFlightCount--;
        if (extraChunkCount > 0) {
            extraChunkCount--;
            budget.release(1);
        }
        while (!inserts.isEmpty() && inserts.getFirst().saved) {
            inserts.removeFirst().onPrefixSaved.run();
        }
    }
}
