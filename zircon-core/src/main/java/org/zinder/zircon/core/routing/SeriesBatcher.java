package org.zinder.zircon.core.routing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.support.Counters;

/**
 * Limits the fetches of one series key that a hop has open, so that a popular name cannot overload its neighborhood.
 * Further requests wait, and share the answer to the next fetch. That fetch starts after they arrived, so unlike a cache
 * this never gives an outdated chunk.
 */
final class SeriesBatcher {
    /** A waiting request starts after about a sixth of a fetch's duration. */
    static final int MAX_OPEN_FETCHES = 3;

    private final Counters counters;
    private final Map<Lookup, Batch> batches = new HashMap<>(0);

    private record Lookup(ChunkKey seriesKey, ColorSet allowedColors) {}

    private record Waiter(Consumer<Consumer<Answer>> loader, Consumer<Answer> callback) {}

    /** The router's limit of served requests bounds the waiters. */
    private static final class Batch {
        final List<Waiter> waiters = new ArrayList<>(1);
        int openFetchCount;
    }

    SeriesBatcher(Counters counters) {
        this.counters = counters;
    }

    /** Calls back with the answer of {@code loader}, or of another request's loader that starts after this call. */
    void fetch(
            ChunkKey seriesKey, ColorSet allowedColors, Consumer<Consumer<Answer>> loader, Consumer<Answer> callback) {
        Lookup lookup = new Lookup(seriesKey, allowedColors);
        Batch batch = batches.computeIfAbsent(lookup, _ -> new Batch());
        if (!batch.waiters.isEmpty()) {
            counters.increment(Counters.Event.COALESCED_REQUESTS);
        }
        batch.waiters.add(new Waiter(loader, callback));
        if (batch.openFetchCount < MAX_OPEN_FETCHES) {
            startFetch(lookup, batch);
        }
    }

    private void startFetch(Lookup lookup, Batch batch) {
        List<Waiter> waiters = List.copyOf(batch.waiters);
        batch.waiters.clear();
        batch.openFetchCount++;
        waiters.getLast().loader().accept(answer -> {
            batch.openFetchCount--;
            if (!batch.waiters.isEmpty()) {
                startFetch(lookup, batch);
            } else if (batch.openFetchCount == 0) {
                batches.remove(lookup);
            }
            waiters.forEach(waiter -> waiter.callback().accept(answer));
        });
    }
}
