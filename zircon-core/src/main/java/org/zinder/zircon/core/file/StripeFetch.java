package org.zinder.zircon.core.file;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.client.ChunkSession.Urgency;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.Chunk;

/**
 * Decides which chunks of one stripe to request for a range of its data chunks, and when enough have arrived. It never
 * reads a chunk's bytes, so the simulator runs it too. {@link StripeDecoder} recovers the chunks that did not arrive.
 */
public final class StripeFetch {
    /** Requests per chunk. The session has already hedged and rerouted each one before it reports a failure. */
    public static final int MAX_ATTEMPTS = 2;

    public enum State {
        PENDING,
        /** Every chunk of the range has arrived or can be recovered. */
        COMPLETE,
        NOT_FOUND,
        RETRY_LATER
    }

    private final ChunkSession session;
    private final Stripe stripe;
    private final int fromIndex;
    private final int toIndex;
    private final Urgency urgency;
    private final Runnable onFinished;
    private final @Nullable Chunk[] chunks;
    private final int[] attemptCounts;
    private final List<Cancellable> requests = new ArrayList<>();
    private State state = State.PENDING;
    private int receivedCount;
    private int missingInRangeCount;
    private int notFoundCount;
    private int failedCount;
    private boolean failedInRange;

    /** Requests data chunks {@code fromIndex} (inclusive) to {@code toIndex} (exclusive). */
    public StripeFetch(
            ChunkSession session, Stripe stripe, int fromIndex, int toIndex, Urgency urgency, Runnable onFinished) {
        this.session = session;
        this.stripe = stripe;
        this.fromIndex = fromIndex;
        this.toIndex = toIndex;
        this.urgency = urgency;
        this.onFinished = onFinished;
        chunks = new Chunk[stripe.keys().size()];
        attemptCounts = new int[chunks.length];
        missingInRangeCount = toIndex - fromIndex;
        requestOnce(fromIndex, toIndex, urgency);
    }

    public State getState() {
        return state;
    }

    public Stripe getStripe() {
        return stripe;
    }

    /** The chunk at {@code index} of the stripe, if it has arrived. */
    public @Nullable Chunk getChunk(int index) {
        return chunks[index];
    }

    /** Whether parity alone could replace all chunks that have not arrived. */
    boolean isWithinParity() {
        return stripe.dataCount() - receivedCount <= stripe.getParityCount();
    }

    /** Requests the rest of the stripe, unless the range is so short that this costs more than twice the parity. */
    void requestParity() {
        if (state == State.PENDING && stripe.dataCount() - (toIndex - fromIndex) <= stripe.getParityCount()) {
            requestOnce(0, chunks.length, urgency);
        }
    }

    public void cancel() {
        requests.forEach(Cancellable::cancel);
        requests.clear();
    }

    private void requestOnce(int start, int end, Urgency requestUrgency) {
        for (int index = start; index < end; index++) {
            if (attemptCounts[index] == 0) {
                requestChunk(index, requestUrgency);
            }
        }
    }

    private void requestChunk(int index, Urgency requestUrgency) {
        attemptCounts[index]++;
        requests.add(session.fetch(stripe.keys().get(index), requestUrgency, result -> handleResult(index, result)));
    }

    private void handleResult(int index, FetchResult result) {
        boolean isInRange = index >= fromIndex && index < toIndex;
        if (result instanceof FetchResult.Found(Chunk chunk)) {
            chunks[index] = chunk;
            receivedCount++;
            missingInRangeCount -= isInRange ? 1 : 0;
        } else if (result instanceof FetchResult.RetryLater && attemptCounts[index] < MAX_ATTEMPTS) {
            requestChunk(index, urgency);
            requestParity();
        } else {
            failedCount++;
            notFoundCount += result instanceof FetchResult.NotFound ? 1 : 0;
            failedInRange |= isInRange;
            if (isInRange) {
                requestOnce(0, chunks.length, Urgency.BULK);
            }
        }
        finishIfDecided();
    }

    private void finishIfDecided() {
        if (missingInRangeCount == 0 || receivedCount >= stripe.dataCount()) {
            state = State.COMPLETE;
        } else if (failedInRange && failedCount > stripe.getParityCount()) {
            // Only evidence of absence counts toward NOT_FOUND (no-false-not-found).
            state = notFoundCount == failedCount ? State.NOT_FOUND : State.RETRY_LATER;
        } else {
            return;
        }
        cancel();
        onFinished.run();
    }
}
