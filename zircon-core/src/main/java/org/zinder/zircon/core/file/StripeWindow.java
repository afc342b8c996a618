package org.zinder.zircon.core.file;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.client.ChunkSession.Urgency;

/**
 * The stripes of one transfer that are in flight. Parity costs the reader's downlink, so the window requests it only
 * where a slow chunk would delay the transfer: at its start and end, and for a stripe that later ones have overtaken.
 */
public final class StripeWindow {
    /** 25 MB: the path holds 10 MB, and the rest keeps it full while the oldest stripe waits for a slow chunk. */
    public static final int MAX_STRIPE_COUNT = 12;

    /** The first megabyte, which a player needs before it starts. */
    private static final int SLOW_START_CHUNK_COUNT = 32;

    /** Tunnels differ in latency, so it is normal that the very next stripe completes first. */
    private static final int LATE_DISTANCE = 2;

    private final ChunkSession session;
    private final List<StripeFetch> fetches = new ArrayList<>();
    private boolean inSlowStart;
    private int slowStartChunkCount;

    /** A window for a transfer that fits in it. */
    public StripeWindow(ChunkSession session) {
        this(session, 0);
    }

    /**
     * A window for a transfer of {@code blockCount} data chunks. If they exceed the window, read-ahead starts only after
     * the first megabyte, which would otherwise wait in the queues that the read-ahead builds.
     */
    public StripeWindow(ChunkSession session, long blockCount) {
        this.session = session;
        inSlowStart = blockCount > MAX_STRIPE_COUNT * Stripe.MAX_DATA_COUNT;
    }

    /** Whether another stripe may be added now. */
    public boolean hasCapacity() {
        return inSlowStart ? slowStartChunkCount < SLOW_START_CHUNK_COUNT : fetches.size() < MAX_STRIPE_COUNT;
    }

    /**
     * Fetches all stripes that a root lists, as a download of a whole document does. {@code callback} runs once, with
     * the first failure or with {@link StripeFetch.State#COMPLETE}.
     */
    public void fetchAll(List<Stripe> stripes, Consumer<StripeFetch.State> callback) {
        for (Stripe stripe : stripes) {
            addStripe(stripe, 0, stripe.dataCount(), Urgency.BULK, () -> reportIfFinished(callback));
        }
        markEnd();
    }

    /** Requests a range of the next stripe. */
    public void addStripe(Stripe stripe, int fromIndex, int toIndex, Urgency urgency, Runnable onFinished) {
        fetches.add(new StripeFetch(session, stripe, fromIndex, toIndex, urgency, () -> {
            endSlowStartIfDrained();
            requestParityOfLateStripes();
            onFinished.run();
        }));
        if (inSlowStart) {
            slowStartChunkCount += toIndex - fromIndex;
            fetches.getLast().requestParity();
        }
    }

    /**
     * Declares that no stripe follows. The parity queues behind all data, so it delays none, and the requests of a
     * stripe that completes before they are sent cost nothing.
     */
    public void markEnd() {
        fetches.forEach(StripeFetch::requestParity);
    }

    public int getStripeCount() {
        return fetches.size();
    }

    public StripeFetch getFirst() {
        return fetches.getFirst();
    }

    public void removeFirst() {
        fetches.removeFirst().cancel();
    }

    public void cancel() {
        fetches.forEach(StripeFetch::cancel);
        fetches.clear();
    }

    private void endSlowStartIfDrained() {
        inSlowStart &= fetches.stream().anyMatch(fetch -> fetch.getState() == StripeFetch.State.PENDING);
    }

    private void requestParityOfLateStripes() {
        int lastCompleteIndex = fetches.size() - 1;
        while (lastCompleteIndex >= 0 && fetches.get(lastCompleteIndex).getState() != StripeFetch.State.COMPLETE) {
            lastCompleteIndex--;
        }
        for (int index = 0; index <= lastCompleteIndex - LATE_DISTANCE; index++) {
            if (fetches.get(index).isWithinParity()) {
                fetches.get(index).requestParity();
            }
        }
    }

    private void reportIfFinished(Consumer<StripeFetch.State> callback) {
        StripeFetch.State state = StripeFetch.State.COMPLETE;
        for (StripeFetch fetch : fetches) {
            if (fetch.getState() == StripeFetch.State.PENDING) {
                state = StripeFetch.State.PENDING;
            } else if (fetch.getState() != StripeFetch.State.COMPLETE) {
                state = fetch.getState();
                break;
            }
        }
        if (state != StripeFetch.State.PENDING) {
            cancel();
            callback.accept(state);
        }
    }
}
