package org.zinder.zircon.node.transfer;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.zinder.zircon.core.file.Stripe;
import org.zinder.zircon.core.model.ChunkKey;

/** The replica counts of the chunks of one stripe. */
final class ReplicaCensus {
    static final int UNKNOWN_COUNT = -1;
    private static final int MAX_ATTEMPTS = 2;

    private final CallerThreadSession requests;
    private final Stripe stripe;
    private final int[] replicaCounts;
    private int pendingCount;

    /** Sends the requests. */
    ReplicaCensus(CallerThreadSession requests, Stripe stripe) {
        this.requests = requests;
        this.stripe = stripe;
        List<ChunkKey> keys = stripe.keys();
        replicaCounts = new int[keys.size()];
        pendingCount = keys.size();
        for (int index = 0; index < keys.size(); index++) {
            requestCount(index, 1);
        }
    }

    /** Waits for all counts. The caller must not modify the array. */
    int[] awaitCounts() throws IOException {
        while (pendingCount > 0) {
            requests.awaitCallbacks();
        }
        return replicaCounts;
    }

    /** The state of the chunk at {@code index}, once all counts have arrived. */
    HealthState getChunkState(int index) {
        if (replicaCounts[index] > 0) {
            return HealthState.INTACT;
        }
        if (replicaCounts[index] == UNKNOWN_COUNT) {
            return HealthState.UNKNOWN;
        }
        if (Arrays.stream(replicaCounts).filter(count -> count > 0).count() >= stripe.dataCount()) {
            return HealthState.RECOVERABLE;
        }
        long missingCount =
                Arrays.stream(replicaCounts).filter(count -> count == 0).count();
        return missingCount > stripe.getParityCount() ? HealthState.LOST : HealthState.UNKNOWN;
    }

    private void requestCount(int index, int attemptCount) {
        requests.countReplicas(stripe.keys().get(index), count -> {
            if (count.isPresent()) {
                recordCount(index, count.getAsInt());
            } else if (attemptCount < MAX_ATTEMPTS) {
                requestCount(index, attemptCount + 1);
            } else {
                recordCount(index, UNKNOWN_COUNT);
            }
        });
    }

    private void recordCount(int index, int count) {
        replicaCounts[index] = count;
        pendingCount--;
    }
}
