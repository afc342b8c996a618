package org.zinder.zircon.testbed.simulation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.ChunkKey;

/** The traces of the fetch requests that one node has recently received, and may still forward. */
final class ReceivedTraces {
    /** Longer than any timeout after which a node tries another neighbor. */
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Deque<FetchTrace> newestFirst = new ArrayDeque<>(4);

    void addTrace(FetchTrace trace, long nowNanos) {
        while (newestFirst.peekLast() instanceof FetchTrace oldest
                && oldest.origin().startNanos() < nowNanos - RETENTION_NANOS) {
            newestFirst.removeLast();
        }
        newestFirst.addFirst(trace);
    }

    /** Messages pass as objects, so the identity of {@code key} tells apart two readers of one chunk. */
    @Nullable
    @SuppressWarnings("ReferenceEquality")
    FetchTrace findTrace(ChunkKey key) {
        for (FetchTrace trace : newestFirst) {
            if (trace.origin().key() == key) {
                return trace;
            }
        }
        return null;
    }

    /** A location has 64 bits, which identify a chunk as well as its key does. */
    @Nullable
    FetchTrace findTraceAt(long location) {
        for (FetchTrace trace : newestFirst) {
            if (trace.origin().key().getLocation() == location) {
                return trace;
            }
        }
        return null;
    }
}
