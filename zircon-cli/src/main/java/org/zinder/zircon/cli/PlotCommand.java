package org.zinder.zircon.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.node.files.FileErrors;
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
@Command(description = "Draw reports of 'simulate --json' as SVG on stdout.")
@SuppressWarnings("NullAway.Init")
final class PlotCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "REPORT", arity = "1..*", description = "A JSON report. Its file name labels its lines.")
    List<Path> reportFiles;

    @Option(
            names = "--fields",
            paramLabel = "NAME",
            split = ",",
            defaultValue = "chunkP99Millis,repairBytesPerNodeSecond",
            description = "The fields to draw, one panel each (default: ${DEFAULT-VALUE}).")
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
        String svg = xField == null
                ? ReportPlots.plotMinutes(reports, labels, fields)
                : ReportPlots.plotTotals(reports, xField, fields);
        spec.commandLine().getOut().println(svg.strip());
        return ExitCode.SUCCESS.getValue();
    }

    private static JsonNode readReport(Path file) throws IOException {
        String problem =
                file + " is not a report of 'zircon simulate --json' in format " + SimulationReport.FORMAT_VERSION;
        try {
            JsonNode report =
                    JsonMapper.shared().readTree(FileErrors.callWithPath(file, () -> Files.readAllBytes(file)));
            if (report.path("formatVersion").asInt(0) != SimulationReport.FORMAT_VERSION) {
                throw new CommandException(ExitCode.BAD_INPUT, problem);
            }
            return report;
        } catch (JacksonException e) {
            throw new CommandException(ExitCode.BAD_INPUT, problem, e);
        }
    }
}
