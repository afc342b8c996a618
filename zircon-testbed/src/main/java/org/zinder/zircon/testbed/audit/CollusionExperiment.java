package org.zinder.zircon.testbed.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/**
 * Counts the downloads in which a random coalition holds both ends. It assumes that colluders can always match the two
 * by timing. Collusion is outside the guarantee, so the figures have no limit.
 */
final class CollusionExperiment {
    private static final List<Integer> COLLUDING_PERCENTAGES = List.of(1, 5, 20);
    private static final int COALITIONS_PER_DOWNLOAD = 500;

    private CollusionExperiment() {}

    static List<Finding> run(AuditNetwork network, AuditOptions options) {
        List<DownloadTrace> traces = DownloadTrace.traceDownloads(network, options, AuditNetwork::startDownload);
        List<DownloadTrace> control = DownloadTrace.traceDownloads(network, options, network::startPlainDownload);
        RandomGenerator random = network.getRandom();
        List<Finding> findings = new ArrayList<>();
        for (int percentage : COLLUDING_PERCENTAGES) {
            String prefix = "documents with " + percentage + "% colluding: a guard and ";
            findings.add(Finding.createReported(
                    prefix + "an exit", measure(traces, DownloadTrace::exits, percentage, random)));
            findings.add(new Finding(
                    prefix + "any node that sees a key",
                    measure(traces, DownloadTrace::keyReceivers, percentage, random),
                    null,
                    measure(control, DownloadTrace::keyReceivers, percentage, random)));
        }
        return findings;
    }

    private static Share measure(
            List<DownloadTrace> traces,
            Function<DownloadTrace, Set<SimulatedNode>> getFarNodes,
            int percentage,
            RandomGenerator random) {
        long linkedCount = 0;
        for (DownloadTrace trace : traces) {
            for (int count = 0; count < COALITIONS_PER_DOWNLOAD; count++) {
                long coalitionSeed = random.nextLong();
                Predicate<SimulatedNode> colludes =
                        node -> new SplittableRandom(coalitionSeed + node.getIndex()).nextInt(100) < percentage;
                if (trace.firstNodes().stream().anyMatch(colludes)
                        && getFarNodes.apply(trace).stream().anyMatch(colludes)) {
                    linkedCount++;
                }
            }
        }
        return new Share((double) linkedCount / traces.size() / COALITIONS_PER_DOWNLOAD, traces.size());
    }
}
