package org.zinder.zircon.core.egress;

import java.util.ArrayDeque;
import java.util.Deque;
import org.zinder.zircon.core.model.TrafficSource;

/**
 * Recognizes flows that have had no part in the current backlog, such as that of a single fetch. Their chunk skips the
 * rotation, which under overload takes hundreds of milliseconds at every hop.
 */
final class SparseFlows {
    /** A flow is sparse if it has none of the latest chunks. These take a 20 Mbit/s uplink 2 s. */
    private static final int RECENT_CHUNK_COUNT = 128;

    /** A source skips at most once in this many chunks, however many flows it has. */
    private static final int MIN_SKIP_DISTANCE = 16;

    private final Deque<Arrival> newestFirst = new ArrayDeque<>(0);

    private record Arrival(TrafficSource source, long flowId, boolean skipped) {}

    /** Records a queued chunk, and returns whether it may skip the rotation. */
    boolean recordChunk(TrafficSource source, long flowId) {
        boolean skips = canSkip(source, flowId);
        newestFirst.addFirst(new Arrival(source, flowId, skips));
        if (newestFirst.size() > RECENT_CHUNK_COUNT) {
            newestFirst.removeLast();
        }
        return skips;
    }

    boolean canSkip(TrafficSource source, long flowId) {
        int distance = 0;
        for (Arrival arrival : newestFirst) {
            boolean skippedRecently = distance++ < MIN_SKIP_DISTANCE && arrival.skipped;
            if ((arrival.flowId == flowId || skippedRecently) && arrival.source.equals(source)) {
                return false;
            }
        }
        // A short backlog delays nobody for long.
        return newestFirst.size() >= MIN_SKIP_DISTANCE;
    }

    /** The backlog has ended. */
    void clear() {
        newestFirst.clear();
    }
}
