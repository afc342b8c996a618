package org.zinder.zircon.testbed.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Function;
import org.zinder.zircon.testbed.cluster.Cluster;
import org.zinder.zircon.testbed.cluster.ClusterNode;
import org.zinder.zircon.testbed.cluster.ClusterState;

/** Records one history: load without faults, load through each scenario, and a read-back. */
public final class HistoryRun {
    private HistoryRun() {}

    /** Writes the history to {@code historyFile}. {@code apiUrlResolver} lets a test put a proxy before the nodes. */
    public static void recordHistory(
            Cluster cluster,
            RunSettings settings,
            Function<ClusterNode, String> apiUrlResolver,
            Path historyFile,
            Consumer<String> progress)
            throws IOException, InterruptedException {
        validateCluster(cluster.readState(), settings);
        try (History history = new History(historyFile);
                RecordingClient client = new RecordingClient(history, apiUrlResolver);
                CopyCounter copyCounter = new CopyCounter()) {
            history.append(new Event.Header(History.VERSION, settings.seed(), settings.replicaCount()));
            Workload workload = new Workload(cluster, history, client, copyCounter, settings);
            FaultDriver driver = new FaultDriver(cluster, history, workload, settings, progress);
            driver.startPhase("steady");
            workload.start();
            try {
                workload.insertChunk();
                Thread.sleep(settings.stepDuration());
                for (Scenario scenario : settings.scenarios()) {
                    // A killed node loses its metrics.
                    workload.scanForTraces();
                    driver.runScenario(scenario);
                }
            } catch (IOException e) {
                history.append(new Event.ScenarioFailure(e.toString()));
            } finally {
                workload.stop();
            }
            driver.startPhase(Event.Phase.READ_BACK);
            workload.readBack();
            workload.scanForTraces();
            workload.scanCommandFiles();
        }
    }

    private static void validateCluster(ClusterState state, RunSettings settings) {
        if (state.findRunningNodes().isEmpty()) {
            throw new IllegalArgumentException("the cluster has no running node");
        }
        if (settings.scenarios().contains(Scenario.PAUSE_FIFTH)
                && state.settings().nodesPerProcess() > 1) {
            throw new IllegalArgumentException(Scenario.PAUSE_FIFTH + " needs a cluster with --nodes-per-process 1");
        }
    }
}
