package org.zinder.zircon.testbed.simulation;

import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.ChunkKey;

/** The traces of the fetches that a volunteer has recently sealed, by the key instance that its client holds. */
final class OwnFetchTraces {
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final LinkedHashMap<ChunkKey, Entry> entriesByKey = new LinkedHashMap<>(0);

    private record Entry(ChunkKey clientKey, FetchTrace trace) {}

    void addTrace(ChunkKey clientKey, FetchTrace trace) {
        entriesByKey.putLast(clientKey, new Entry(clientKey, trace));
    }

    void removeExpiredTraces(long nowNanos) {
        long oldestNanos = nowNanos - RETENTION_NANOS;
        while (!entriesByKey.isEmpty()
                && entriesByKey.firstEntry().getValue().trace().origin().startNanos() < oldestNanos) {
            entriesByKey.pollFirstEntry();
        }
    }

    /** Tunnels copy their keys, so the volunteer's repair has an equal key but never the client's instance. */
    @Nullable
    @SuppressWarnings("ReferenceEquality")
    FetchTrace findTrace(ChunkKey key) {
        return entriesByKey.get(key) instanceof Entry entry && entry.clientKey() == key ? entry.trace() : null;
    }
}
