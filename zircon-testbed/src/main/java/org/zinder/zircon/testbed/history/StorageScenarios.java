package org.zinder.zircon.testbed.history;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.zinder.zircon.testbed.cluster.Cluster;
import org.zinder.zircon.testbed.cluster.ClusterState;

/** The scenarios that depend on how full the stores are. */
record StorageScenarios(Cluster cluster, History history, Workload workload, int replicaCount) {
    private static final int BATCH_SIZE = 48;
    private static final long REPAIR_TIMEOUT_MICROS = 300_000_000;
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);

    /** Inserts chunks until they take {@code targetShare} of the capacity, or most of a batch is refused. */
    void fillStores(double targetShare) throws IOException {
        int savedCount = BATCH_SIZE;
        double usedShare = recordUsedShare();
        while (usedShare < targetShare && savedCount > BATCH_SIZE / 2) {
            savedCount = workload.insertChunks(BATCH_SIZE);
            usedShare = recordUsedShare();
        }
        if (usedShare < Math.min(targetShare, HistoryChecker.USABLE_SHARE)) {
            history.append(new Event.ScenarioFailure("most inserts were refused at a used share of " + usedShare));
        }
    }

    /** Waits until every chunk that is saved now has {@code replicaCount} copies, and records those that do not. */
    void waitForRepair() throws IOException, InterruptedException {
        List<String> keys = workload.listSavedKeys();
        long startMicros = history.getTimeMicros();
        Map<String, Integer> deficits;
        do {
            Thread.sleep(POLL_INTERVAL);
            recordUsedShare();
            Map<String, Integer> copyCounts =
                    CopyCounter.countAllCopies(cluster.readState().findRunningNodes());
            deficits = keys.stream()
                    .filter(key -> copyCounts.getOrDefault(key, 0) < replicaCount)
                    .collect(Collectors.toMap(key -> key, key -> copyCounts.getOrDefault(key, 0)));
        } while (!deficits.isEmpty() && history.getTimeMicros() - startMicros < REPAIR_TIMEOUT_MICROS);
        history.append(new Event.RepairResult(startMicros, history.getTimeMicros(), keys.size(), deficits));
    }

    double recordUsedShare() throws IOException {
        ClusterState state = cluster.readState();
        long timeMicros = history.getTimeMicros();
        long capacity = state.findRunningNodes().stream()
                .mapToLong(node -> SlotFile.computeCapacity(state.settings(), node))
                .sum();
        long copyCount = CopyCounter.countAllCopies(state.findRunningNodes()).values().stream()
                .mapToLong(count -> Math.min(count, replicaCount))
                .sum();
        double usedShare = (double) copyCount / capacity;
        history.append(new Event.SpaceSample(timeMicros, usedShare));
        return usedShare;
    }
}
