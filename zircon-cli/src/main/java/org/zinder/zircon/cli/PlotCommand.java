package org.zinder.zircon.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.node.files.FileErrors;
import org.zinder.zircon.testbed.bench.BenchReport;
import org.zinder.zircon.testbed.simulation.report.ReportPlots;
import org.zinder.zircon.testbed.simulation.report.SimulationReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code zircon plot}. */
@Command(description = "Draw reports of 'simulate --json' or 'bench --json' as SVG on stdout.")
@SuppressWarnings("NullAway.Init")
final class PlotCommand implements Callable<Integer> {
    private static final List<String> SIMULATION_FIELDS = List.of("chunkP99Millis", "repairBytesPerNodeSecond");
    private static final List<String> BENCH_FIELDS =
            List.of("p50Millis", "p99Millis", "shareWithin5Seconds", "medianHostCpuPercent");

    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "REPORT", arity = "1..*", description = "A JSON report. Its file name labels its lines.")
    List<Path> reportFiles;

    @Option(
            names = "--fields",
            paramLabel = "NAME",
            split = ",",
            description =
                    "The fields to draw, one panel each (default for a simulation: chunkP99Millis,repairBytesPerNodeSecond).")
    @Nullable
    List<String> fields;

    @Option(
            names = "--over",
            paramLabel = "NAME",
            description = "Draw one point per report over this field, such as nodeCount, instead of the minutes.")
    @Nullable
    String xField;

    @Override
    public Integer call() throws IOException {
        List<JsonNode> reports = new ArrayList<>();
        for (Path file : reportFiles) {
            reports.add(readReport(file));
        }
        List<String> labels = reportFiles.stream()
                .map(file -> String.valueOf(file.getFileName()).replaceFirst("\\.json$", ""))
                .toList();
        spec.commandLine().getOut().println(drawReports(reports, labels).strip());
        return ExitCode.SUCCESS.getValue();
    }

    private String drawReports(List<JsonNode> reports, List<String> labels) {
        boolean isBench = isBenchReport(reports.getFirst());
        if (reports.stream().anyMatch(report -> isBenchReport(report) != isBench)) {
            throw new CommandException(ExitCode.BAD_INPUT, "reports of 'simulate' and 'bench' cannot share a plot");
        }
        List<String> drawnFields = Objects.requireNonNullElse(fields, isBench ? BENCH_FIELDS : SIMULATION_FIELDS);
        if (xField != null) {
            return ReportPlots.plotTotals(reports, xField, drawnFields);
        }
        return isBench
                ? ReportPlots.plotSeries(reports, labels, drawnFields)
                : ReportPlots.plotMinutes(reports, labels, drawnFields);
    }

    private static boolean isBenchReport(JsonNode report) {
        return report.has("series") && report.path("version").asInt(0) == BenchReport.VERSION;
    }

    private static JsonNode readReport(Path file) throws IOException {
        String problem = file + " is not a report of 'zircon simulate --json' in format "
                + SimulationReport.FORMAT_VERSION + " or of 'zircon bench --json' in format " + BenchReport.VERSION;
        try {
            JsonNode report =
                    JsonMapper.shared().readTree(FileErrors.callWithPath(file, () -> Files.readAllBytes(file)));
            if (report.path("formatVersion").asInt(0) != SimulationReport.FORMAT_VERSION && !isBenchReport(report)) {
                throw new CommandException(ExitCode.BAD_INPUT, problem);
            }
            return report;
        } catch (JacksonException e) {
            throw new CommandException(ExitCode.BAD_INPUT, problem, e);
        }
    }
}
