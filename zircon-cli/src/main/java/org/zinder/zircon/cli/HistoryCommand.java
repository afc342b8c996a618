package org.zinder.zircon.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.zinder.zircon.testbed.cluster.ClusterNode;
import org.zinder.zircon.testbed.history.Event;
import org.zinder.zircon.testbed.history.History;
import org.zinder.zircon.testbed.history.HistoryChecker;
import org.zinder.zircon.testbed.history.HistoryReport;
import org.zinder.zircon.testbed.history.HistoryRun;
import org.zinder.zircon.testbed.history.Promise;
import org.zinder.zircon.testbed.history.RunSettings;
import org.zinder.zircon.testbed.history.Scenario;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands of the history checker. */
@Command(
        name = "history",
        description = "Record what clients receive while nodes fail, and check each promise.",
        subcommands = {HistoryCommand.Run.class, HistoryCommand.Check.class})
final class HistoryCommand {
    private static int checkHistory(Path historyFile, PrintWriter output) throws IOException {
        List<Event> events = History.readEvents(historyFile);
        Map<Promise, List<String>> violations = HistoryChecker.findViolations(events);
        output.print(HistoryReport.formatReport(events, violations));
        output.flush();
        return (violations.isEmpty() ? ExitCode.SUCCESS : ExitCode.FAILURE).getValue();
    }

    @Command(
            name = "run",
            showDefaultValues = true,
            description = "Inject faults into a running cluster under load, and check the history.")
    @SuppressWarnings("NullAway.Init") // Picocli sets the fields.
    static final class Run implements Callable<Integer> {
        @Spec
        CommandSpec spec;

        @Mixin
        ClusterOption clusterOption;

        @Option(
                names = "--scenario",
                split = ",",
                paramLabel = "NAME",
                description = "Scenarios, in the order in which they run.")
        List<Scenario> scenarios = Scenario.listDefaults();

        @Option(
                names = "--step",
                paramLabel = "TIME",
                defaultValue = "1m",
                converter = DurationConverter.class,
                description = "Duration of a fault, and of the load before and after it.")
        Duration stepDuration;

        @Option(
                names = "--partition",
                paramLabel = "TIME",
                defaultValue = "10m",
                converter = DurationConverter.class,
                description = "Duration of the partition.")
        Duration partitionDuration;

        @Option(names = "--fetch-rate", paramLabel = "N", description = "Fetches of saved chunks per second.")
        double fetchesPerSecond = 20;

        @Option(names = "--insert-rate", paramLabel = "N", description = "Chunk inserts per second.")
        double insertsPerSecond = 2;

        @Option(
                names = "--command-clients",
                paramLabel = "N",
                description = "Users who run put, get and check in a loop, and interrupt and resume them.")
        int commandClientCount;

        @Option(names = "--launcher", paramLabel = "FILE", description = "The zircon program, for commands.")
        Path launcher = Path.of("bin", "zircon");

        @Option(names = "--replicas", paramLabel = "K", description = "Copies that an acknowledgement promises.")
        int replicaCount = 12;

        @Option(names = "--seed", paramLabel = "N", description = "Seed of the content and the faults; random.")
        long seed = new SecureRandom().nextInt(Integer.MAX_VALUE);

        @Override
        public Integer call() throws IOException, InterruptedException {
            RunSettings settings = new RunSettings(
                    scenarios,
                    stepDuration,
                    partitionDuration,
                    fetchesPerSecond,
                    insertsPerSecond,
                    replicaCount,
                    seed,
                    commandClientCount,
                    launcher);
            Path historyFile = clusterOption.getDirectory().resolve("history-" + seed + ".jsonl");
            clusterOption.printProgress("Recording " + historyFile);
            HistoryRun.recordHistory(
                    clusterOption.openCluster(),
                    settings,
                    ClusterNode::apiUrl,
                    historyFile,
                    clusterOption::printProgress);
            return checkHistory(historyFile, spec.commandLine().getOut());
        }
    }

    @Command(name = "check", description = "Check a recorded history again.")
    @SuppressWarnings("NullAway.Init") // Picocli sets the fields.
    static final class Check implements Callable<Integer> {
        @Spec
        CommandSpec spec;

        @Parameters(paramLabel = "FILE", description = "A file that 'zircon history run' wrote.")
        Path historyFile;

        @Override
        public Integer call() throws IOException {
            return checkHistory(historyFile, spec.commandLine().getOut());
        }
    }
}
