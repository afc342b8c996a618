package org.zinder.zircon.node.transfer;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.zinder.zircon.core.model.ChunkKey;

/** The replica counts of the chunks of one stripe. */
final class ReplicaCensus {
    static final int UNKNOWN_COUNT = -1;

    private final int dataCount;
    private final List<CompletableFuture<OptionalInt>> requests;
    private final int[] replicaCounts;
    private int answeredCount;

    /** Sends the requests. Any {@code dataCount} of {@code keys} yield the content. */
    ReplicaCensus(ChunkNetwork.Session session, List<ChunkKey> keys, int dataCount) {
        this.dataCount = dataCount;
        this.requests = keys.stream().map(session::countReplicas).toList();
        this.replicaCounts = new int[keys.size()];
    }

    /** Waits for all counts. The caller must not modify the array. */
    int[] awaitCounts() throws IOException {
        for (; answeredCount < replicaCounts.length; answeredCount++) {
            replicaCounts[answeredCount] =
                    Blocking.await(requests.get(answeredCount)::get).orElse(UNKNOWN_COUNT);
        }
        return replicaCounts;
    }

    void cancel() {
        requests.forEach(request -> request.cancel(false));
    }

    /** The state of the chunk at {@code index}, once all counts have arrived. */
    HealthState getChunkState(int index) {
        if (replicaCounts[index] > 0) {
            return HealthState.INTACT;
        }
        if (replicaCounts[index] == UNKNOWN_COUNT) {
            return HealthState.UNKNOWN;
        }
        if (Arrays.stream(replicaCounts).filter(count -> count > 0).count() >= dataCount) {
            return HealthState.RECOVERABLE;
        }
        long missingCount =
                Arrays.stream(replicaCounts).filter(count -> count == 0).count();
        return missingCount > replicaCounts.length - dataCount ? HealthState.LOST : HealthState.UNKNOWN;
    }
}
