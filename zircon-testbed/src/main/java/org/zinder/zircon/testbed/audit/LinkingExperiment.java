package org.zinder.zircon.testbed.audit;

import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.zinder.zircon.testbed.load.ChurnModel;
import org.zinder.zircon.testbed.load.LoadMix;
import org.zinder.zircon.testbed.simulation.HostModel;
import org.zinder.zircon.testbed.simulation.report.SimulationReport;
import org.zinder.zircon.testbed.simulation.scenario.Scenario;
import org.zinder.zircon.testbed.simulation.scenario.Simulation;
import org.zinder.zircon.testbed.simulation.scenario.SimulationOptions;
import org.zinder.zircon.testbed.simulation.scenario.StorageModel;

/** Runs the simulator's trace check on small networks, where paths most often return to a guard. */
final class LinkingExperiment {
    private static final List<Integer> NODE_COUNTS = List.of(16, 24, 48, 200);
    private static final List<Scenario> SCENARIOS =
            List.of(Scenario.FIFTH_AT_ONCE, Scenario.PARTITION_RANDOM, Scenario.PARTITION_ONE_WAY);
    private static final int TRIALS_PER_MINUTE = 200;
    private static final double FETCHES_PER_SECOND = 100;

    private LinkingExperiment() {}

    static List<Finding> run(AuditOptions options) {
        Duration duration = Duration.ofMinutes(Math.max(2, options.trialCount() / TRIALS_PER_MINUTE));
        return NODE_COUNTS.stream()
                .map(nodeCount -> new Finding(
                        "linked fetches at " + nodeCount + " nodes, with churn, crashes and partitions",
                        measure(options, nodeCount, SCENARIOS, duration, Interceptor.NONE),
                        0.0,
                        measure(
                                options,
                                nodeCount,
                                List.of(Scenario.STEADY),
                                Duration.ofMinutes(1),
                                new ColorRuleRemover())))
                .toList();
    }

    /** A request that the check could not trace counts as linked. */
    private static Share measure(
            AuditOptions options, int nodeCount, List<Scenario> scenarios, Duration duration, Interceptor interceptor) {
        long linkedCount = 0;
        long tracedCount = 0;
        for (Scenario scenario : scenarios) {
            try (Simulation simulation = new Simulation(
                    new SimulationOptions(
                            scenario,
                            nodeCount,
                            duration,
                            Duration.ofSeconds(30),
                            options.seed() + scenarios.indexOf(scenario),
                            options.profile(),
                            ChurnModel.PERMANENT,
                            FETCHES_PER_SECOND,
                            UnaryOperator.identity(),
                            LoadMix.ARCHIVE,
                            StorageModel.DEFAULT,
                            HostModel.DEDICATED,
                            1),
                    _ -> {})) {
                simulation.getNetwork().setHostWrapper((_, host) -> HostTap.wrapHost(host, interceptor));
                SimulationReport report = simulation.run();
                linkedCount += report.linkedFetchCount() + report.untracedRequestCount();
                tracedCount += report.tracedFetchCount();
            }
        }
        return Share.of(linkedCount, tracedCount);
    }
}
