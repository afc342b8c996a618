package org.zinder.zircon.cli;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.RepairPolicy;
import org.zinder.zircon.testbed.impairment.NetworkProfile;
import org.zinder.zircon.testbed.simulation.report.ReportText;
import org.zinder.zircon.testbed.simulation.report.SimulationReport;
import org.zinder.zircon.testbed.simulation.scenario.ChurnModel;
import org.zinder.zircon.testbed.simulation.scenario.Scenario;
import org.zinder.zircon.testbed.simulation.scenario.Simulation;
import org.zinder.zircon.testbed.simulation.scenario.SimulationOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code zircon simulate}. */
@Command(
        description = "Run the protocol on a simulated network. Exits with 1 if an invariant breaks.",
        sortOptions = false)
@SuppressWarnings("NullAway.Init")
final class SimulateCommand implements Callable<Integer> {
    /** With fewer nodes a thread, a window is too short to be worth sharing. */
    private static final int MIN_NODES_PER_THREAD = 500;

    private static final int MAX_DEFAULT_THREAD_COUNT = 16;

    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "SCENARIO", description = "One of: ${COMPLETION-CANDIDATES}.")
    Scenario scenario;

    @Option(names = "--nodes", paramLabel = "COUNT", description = "Nodes online (default: ${DEFAULT-VALUE}).")
    int nodeCount = SimulationOptions.TARGET_NODE_COUNT;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            defaultValue = "30m",
            converter = DurationConverter.class,
            description = "Measured simulated time, such as 30m or 4h (default: ${DEFAULT-VALUE}).")
    Duration duration;

    @Option(
            names = "--warm-up",
            paramLabel = "TIME",
            defaultValue = "3m",
            converter = DurationConverter.class,
            description = "Simulated time with churn but no load before that (default: ${DEFAULT-VALUE}).")
    Duration warmUp;

    @Option(names = "--seed", paramLabel = "N", description = "Equal seeds give equal results (default: random).")
    long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

    @Option(
            names = "--profile",
            paramLabel = "P",
            description = "${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    NetworkProfile profile = NetworkProfile.REFERENCE;

    @Option(names = "--churn", paramLabel = "M", description = "${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    ChurnModel churn = ChurnModel.RETURNING;

    @Option(
            names = "--load",
            paramLabel = "RATE",
            description = "Chunk fetches a second (default: 0.1 per node, at least 40).")
    @Nullable
    Double fetchesPerSecond;

    @Option(names = "--repair", paramLabel = "POLICY", description = "lazy, eager, naive (default: lazy).")
    RepairPolicy repairPolicy = RepairPolicy.LAZY;

    @Option(names = "--no-path-cache", description = "Run without path caches, as a control.")
    boolean disablesPathCache;

    @Option(
            names = "--threads",
            paramLabel = "COUNT",
            description = "Changes the speed only (default: by cores and nodes).")
    @Nullable
    Integer threadCount;

    @Option(names = "--json", description = "Print the report as JSON, with a series per minute.")
    boolean printsJson;

    @Override
    public Integer call() {
        long startNanos = System.nanoTime();
        PrintWriter progress = spec.commandLine().getErr();
        Consumer<String> progressListener = line -> progress.printf(
                        "[%4d s] %s%n", TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos), line)
                .flush();
        SimulationReport report;
        try (Simulation simulation = new Simulation(createOptions(), progressListener)) {
            report = simulation.run();
        }
        spec.commandLine()
                .getOut()
                .println(
                        printsJson
                                ? report.toJson()
                                : ReportText.formatReport(report).strip());
        if (report.hasViolation()) {
            throw new CommandException(ExitCode.FAILURE, "the run with seed " + seed + " broke an invariant");
        }
        return ExitCode.SUCCESS.getValue();
    }

    private SimulationOptions createOptions() {
        int coreCount = Math.min(MAX_DEFAULT_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
        return new SimulationOptions(
                scenario,
                nodeCount,
                duration,
                warmUp,
                seed,
                profile,
                churn,
                Objects.requireNonNullElse(fetchesPerSecond, SimulationOptions.getDefaultFetchesPerSecond(nodeCount)),
                settings ->
                        (disablesPathCache ? settings.withPathCacheBytes(0) : settings).withRepairPolicy(repairPolicy),
                Objects.requireNonNullElse(threadCount, Math.clamp(nodeCount / MIN_NODES_PER_THREAD, 1, coreCount)));
    }
}
