package org.zinder.zircon.core.tunnel;

import java.util.PrimitiveIterator;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.Padding;
import org.zinder.zircon.core.routing.Router;
import org.zinder.zircon.core.support.Counters;

/**
 * Runs the bulk fetches of one exit. {@link Padding} needs no routing, and replays the latencies of a real download
 * exactly and in order, because a guard can detect added jitter in the time of the first chunk.
 */
final class ExitFetcher {
    private static final int MAX_RECORDED_COUNT = 64;

    private final Scheduler scheduler;
    private final Router router;
    private final LatencyHistory history;
    private final Counters counters;
    private final SortedMap<Long, Long> latencyNanosByFetchIndex = new TreeMap<>();
    private PrimitiveIterator.@Nullable OfLong replayedNanos;
    private long fetchCount;

    ExitFetcher(Scheduler scheduler, Router router, LatencyHistory history, Counters counters) {
        this.scheduler = scheduler;
        this.router = router;
        this.history = history;
        this.counters = counters;
    }

    void fetchChunk(ChunkKey key, ColorSet allowedColors, Consumer<Answer> callback) {
        if (key.equals(Padding.KEY)) {
            counters.increment(Counters.Event.PADDING_FETCHES);
            if (replayedNanos == null || !replayedNanos.hasNext()) {
                replayedNanos = history.drawLatenciesNanos();
            }
            scheduler.schedule(replayedNanos.nextLong(), () -> callback.accept(new FetchResult.Found(Padding.CHUNK)));
            return;
        }
        long fetchIndex = fetchCount++;
        long startNanos = scheduler.getNanoTime();
        router.routeFromExit(new Operation.Fetch(key), allowedColors, answer -> {
            if (answer instanceof FetchResult.Found && fetchIndex < MAX_RECORDED_COUNT) {
                latencyNanosByFetchIndex.put(fetchIndex, scheduler.getNanoTime() - startNanos);
            }
            callback.accept(answer);
        });
    }

    void saveLatencies() {
        history.addDownload(latencyNanosByFetchIndex.values().stream()
                .mapToLong(Long::longValue)
                .toArray());
    }
}
