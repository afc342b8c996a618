package org.zinder.zircon.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.zinder.zircon.core.file.LinkTarget;
import org.zinder.zircon.node.client.ZirconClient;
import org.zinder.zircon.node.config.Units;
import org.zinder.zircon.node.transfer.FileHealth;
import org.zinder.zircon.node.transfer.HealthSummary;
import picocli.CommandLine.Command;

/** {@code zircon check}. */
@Command(
        description = {
            "Count the replicas of every chunk of a link, and report each file's health.",
            "A node cannot count those of its own color, so about 9 of 12 is a full set. Exits with 3 if a file is lost,"
                    + " and with 75 if counts timed out."
        })
final class CheckCommand extends LinkCommand {
    private static final String ROW_FORMAT = "%-11s  %12s  %8s  %9s  %s%n";

    private boolean headerPrinted;

    record Report(List<FileHealth> files, HealthSummary summary) {}

    @Override
    ExitCode runTransfer() throws IOException, InterruptedException {
        LinkTarget target = parseTarget();
        List<FileHealth> files = new ArrayList<>();
        ZirconClient client = connect();
        HealthSummary summary = readPastedTarget(
                client, target, found -> client.check(found, printsJson ? files::add : this::printFile));
        if (printsJson) {
            printJson(new Report(files, summary));
        } else {
            printSummary(summary);
        }
        return switch (summary.state()) {
            case INTACT, RECOVERABLE -> ExitCode.SUCCESS;
            case UNKNOWN -> ExitCode.RETRY_LATER;
            case LOST -> ExitCode.NOT_FOUND;
        };
    }

    private void printFile(FileHealth file) {
        if (!headerPrinted) {
            headerPrinted = true;
            getOutput().printf(ROW_FORMAT, "STATE", "MIN REPLICAS", "CHUNKS", "SIZE", "PATH");
        }
        getOutput()
                .printf(
                        ROW_FORMAT,
                        file.state().name().toLowerCase(Locale.ROOT),
                        file.minReplicaCount() < 0 ? "?" : file.minReplicaCount(),
                        file.chunkCount(),
                        Units.formatBytes(file.sizeBytes()),
                        file.path());
    }

    private void printSummary(HealthSummary summary) {
        getOutput()
                .printf(
                        "%nFiles: %d. Chunks, with manifest and parity: %d.%n",
                        summary.fileCount(), summary.chunkCount());
        summary.chunkCountByReplicaCount()
                .reversed()
                .forEach((replicaCount, chunkCount) ->
                        getOutput().printf("%10d with a replica count of %d%n", chunkCount, replicaCount));
        if (summary.unknownChunkCount() > 0) {
            getOutput().printf("%10d could not be counted%n", summary.unknownChunkCount());
        }
        getOutput()
                .println(
                        switch (summary.state()) {
                            case INTACT -> "Intact: every chunk has a replica.";
                            case RECOVERABLE -> "Recoverable: parity replaces the chunks that have no replica.";
                            case UNKNOWN -> "Unknown: some counts timed out; retry later.";
                            case LOST -> "Lost: more chunks are missing than parity can replace; publish again.";
                        });
    }
}
