package org.zinder.zircon.testbed.history;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.zinder.zircon.testbed.cluster.Cluster;
import org.zinder.zircon.testbed.cluster.ClusterNode;
import org.zinder.zircon.testbed.history.Event.Outage;
import org.zinder.zircon.testbed.history.Event.OutageKind;

/** Runs scenarios on a cluster, and records their phases and outages. */
final class FaultDriver {
    /** How long a resumed or reconnected node may answer retry-later without counting against availability. */
    private static final long REJOIN_MICROS = 30_000_000;

    private static final int REPLACEMENT_STEP_COUNT = 10;

    private final Cluster cluster;
    private final History history;
    private final Workload workload;
    private final RunSettings settings;
    private final Consumer<String> progress;
    private final Random random;
    private final StorageScenarios storageScenarios;
    private final CommandScenarios commandScenarios;

    FaultDriver(Cluster cluster, History history, Workload workload, RunSettings settings, Consumer<String> progress) {
        this.cluster = cluster;
        this.history = history;
        this.workload = workload;
        this.settings = settings;
        this.progress = progress;
        random = new Random(settings.seed());
        storageScenarios = new StorageScenarios(cluster, history, workload, settings.replicaCount());
        commandScenarios = new CommandScenarios(cluster, history, workload.getCommands());
    }

    void runScenario(Scenario scenario) throws IOException, InterruptedException {
        List<Integer> nodes = new ArrayList<>(listIndexes(cluster.readState().findRunningNodes()));
        Collections.shuffle(nodes, random);
        List<Integer> fifth = List.copyOf(nodes.subList(0, nodes.size() / 5));
        startPhase(scenario.toString());
        switch (scenario) {
            case KILL_FIFTH ->
                recordOutage(OutageKind.DOWN, fifth, () -> {
                    cluster.crash(fifth);
                    Thread.sleep(settings.stepDuration());
                    startPhase("restart-old-disks");
                    cluster.restart(fifth, false);
                });
            case PAUSE_FIFTH -> recordOutage(OutageKind.PAUSED, fifth, () -> pauseNodes(fifth));
            case PARTITION_FIFTH -> recordOutage(OutageKind.CUT_OFF, fifth, () -> partitionNodes(fifth));
            case WIPE_FIFTH -> {
                workload.prepareWipe(fifth);
                recordOutage(OutageKind.DOWN, fifth, () -> cluster.restart(fifth, true));
            }
            case RESTART_ALL -> {
                workload.insertChunk();
                recordOutage(OutageKind.DOWN, nodes, () -> {
                    cluster.crash(nodes);
                    cluster.restart(nodes, false);
                });
            }
            case REPLACE_ALL -> replaceNodes(nodes);
            case DOUBLE_NETWORK -> {
                double usedShare = storageScenarios.recordUsedShare();
                addNodes(nodes.size(), history.getTimeMicros());
                // The new capacity counts only for requests that end after its nodes are ready.
                history.append(new Event.SpaceSample(history.getTimeMicros(), usedShare));
            }
            case LOSE_FIFTH -> {
                history.append(new Outage(OutageKind.DOWN, fifth, history.getTimeMicros(), Long.MAX_VALUE));
                cluster.crash(fifth);
                storageScenarios.waitForRepair();
            }
            case FILL_HALF -> storageScenarios.fillStores(0.5);
            case FILL_ALL -> storageScenarios.fillStores(1);
            case CORRUPT_FILE -> commandScenarios.corruptFile();
            case REVOKE_INVITES -> commandScenarios.revokeInvites(nodes.getFirst(), settings.stepDuration());
        }
        startPhase("after-" + scenario);
        Thread.sleep(settings.stepDuration());
    }

    void startPhase(String name) {
        long timeMicros = history.getTimeMicros();
        history.append(new Event.Phase(name, timeMicros));
        progress.accept(timeMicros / 1_000_000 + " s: " + name);
    }

    private void pauseNodes(List<Integer> nodes) throws IOException, InterruptedException {
        try {
            sendSignal("-STOP", nodes);
            Thread.sleep(settings.stepDuration());
        } finally {
            sendSignal("-CONT", nodes);
        }
    }

    private void partitionNodes(List<Integer> nodes) throws IOException, InterruptedException {
        try {
            cluster.partition(nodes);
            Thread.sleep(settings.partitionDuration());
        } finally {
            cluster.heal();
        }
    }

    private void replaceNodes(List<Integer> nodes) throws IOException, InterruptedException {
        for (int step = 0; step < REPLACEMENT_STEP_COUNT; step++) {
            List<Integer> leaving = nodes.subList(
                    step * nodes.size() / REPLACEMENT_STEP_COUNT, (step + 1) * nodes.size() / REPLACEMENT_STEP_COUNT);
            long startMicros = history.getTimeMicros();
            history.append(new Outage(OutageKind.DOWN, leaving, startMicros, Long.MAX_VALUE));
            cluster.crash(leaving);
            addNodes(leaving.size(), startMicros);
            long readyMicros = history.getTimeMicros();
            Thread.sleep(settings.stepDuration().minus(Duration.ofNanos((readyMicros - startMicros) * 1_000)));
        }
    }

    private void addNodes(int count, long startMicros) throws IOException, InterruptedException {
        List<Integer> joined = listIndexes(cluster.add(count));
        history.append(new Outage(OutageKind.DOWN, joined, startMicros, history.getTimeMicros()));
    }

    private void recordOutage(OutageKind kind, List<Integer> nodes, Action fault)
            throws IOException, InterruptedException {
        long startMicros = history.getTimeMicros();
        try {
            fault.run();
        } finally {
            long endMicros = history.getTimeMicros();
            history.append(new Outage(kind, nodes, startMicros, endMicros));
            // A restart returns only when its nodes can fetch, so they get no further allowance.
            if (kind != OutageKind.DOWN) {
                history.append(new Outage(OutageKind.REJOINING, nodes, endMicros, endMicros + REJOIN_MICROS));
            }
        }
    }

    private void sendSignal(String signal, List<Integer> nodes) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill \"$@\"", "sh", signal));
        for (ClusterNode node : cluster.readState().findRunningNodes()) {
            if (nodes.contains(node.index())) {
                command.add(Long.toString(node.pid()));
            }
        }
        int exitCode = new ProcessBuilder(command).start().waitFor();
        if (exitCode != 0) {
            throw new IOException("kill " + signal + " exited with " + exitCode);
        }
    }

    private static List<Integer> listIndexes(List<ClusterNode> nodes) {
        return nodes.stream().map(ClusterNode::index).toList();
    }
}
