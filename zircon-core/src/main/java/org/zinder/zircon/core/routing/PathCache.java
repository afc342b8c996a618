package org.zinder.zircon.core.routing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.support.Alarm;
import org.zinder.zircon.core.support.Counters;

/**
 * Answers repeated fetches from memory, and merges concurrent ones. Such an answer is delayed by the time that the
 * original fetch took, so the cache sheds load while its timing resembles a forwarded request. Entries are
 * specific to a color set, because fewer colors give a longer path. Only found chunks are kept.
 */
final class PathCache {

    /** Bounds the time for which memory shows that a chunk passed through this node. */
    private static final Duration LIFETIME = Duration.ofMinutes(10);

    private final Scheduler scheduler;

    private final Counters counters;
    private final long capacity;
    private final Alarm expiryAlarm;
    private final LinkedHashMap<Lookup, Entry> entries = new LinkedHashMap<>(4, 0.75f, true);
    private final Map<Lookup, List<Waiter>> waitersByLookup = new HashMap<>(4);

    private record Lookup(ChunkKey key, ColorSet allowedColors) {}

    private record Entry(Answer answer, long latencyNanos, long storedAtNanos) {}

    private record Waiter(long arrivedAtNanos, Consumer<Answer> callback) {}

    /** Past {@code capacityBytes} the least recently used chunk is evicted. */
    PathCache(Host host, long capacityBytes, Counters counters) {
        this.capacity = capacityBytes / Chunk.SIZE_BYTES;
        this.scheduler = host.scheduler();

        this.counters = counters;
        this.expiryAlarm = new Alarm(scheduler, this::removeExpiredEntries);
    }

    /** Calls back with the cached chunk, or with the answer of {@code loader} or of a running call to it. */
    void fetch(ChunkKey key, ColorSet allowedColors, Consumer<Consumer<Answer>> loader, Consumer<Answer> callback) {
        Lookup lookup = new Lookup(key, allowedColors);
        long startedAtNanos = scheduler.getNanoTime();
        if (entries.get(lookup) instanceof Entry entry) {
            counters.increment(Counters.Event.CACHE_HITS);
            answerMasked(new Waiter(startedAtNanos, callback), entry);
            return;
        }
        if (waitersByLookup.get(lookup) instanceof List<Waiter> running) {
            counters.increment(Counters.Event.COALESCED_REQUESTS);
            running.add(new Waiter(startedAtNanos, callback));
            return;
        }
        List<Waiter> waiters = new ArrayList<>(0);
        waitersByLookup.put(lookup, waiters);
        loader.accept(answer -> {
            long nowNanos = scheduler.getNanoTime();
            Entry entry = new Entry(answer, nowNanos - startedAtNanos, nowNanos);
            waitersByLookup.remove(lookup);
            if (answer instanceof FetchResult.Found) {
                addEntry(lookup, entry);
            }
            callback.accept(answer);
            for (Waiter waiter : waiters) {
                if (answer instanceof FetchResult.NotFound) {
                    // The chunk may have been saved between the start of the first request and this one's arrival.
                    loader.accept(waiter.callback());
                } else {
                    answerMasked(waiter, entry);
                }
            }
        });
    }

    /**
     * Without jitter, a repeated request takes as long as the first whether or not the first was a hit. With jitter,
     * only a miss would be the exact center of its repetitions.
     */
    private void answerMasked(Waiter waiter, Entry entry) {

        long delayNanos = Math.max(0, waiter.arrivedAtNanos() + entry.latencyNanos() - scheduler.getNanoTime());
        scheduler.schedule(delayNanos, () -> waiter.callback().accept(entry.answer()));
    }

    private void addEntry(Lookup lookup, Entry entry) {
        entries.put(lookup, entry);
        if (entries.size() > capacity) {
            entries.pollFirstEntry();
        }
        expiryAlarm.runWithin(LIFETIME.dividedBy(2));
    }

    private void removeExpiredEntries() {
        long oldestNanos = scheduler.getNanoTime() - LIFETIME.toNanos() / 2;
        entries.values().removeIf(entry -> entry.storedAtNanos() <= oldestNanos);
        if (!entries.isEmpty()) {
            expiryAlarm.runWithin(LIFETIME.dividedBy(2));
        }
    }
}
