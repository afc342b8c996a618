package org.zinder.zircon.cli;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.node.config.ApiEndpoint;
import org.zinder.zircon.node.config.DataDirectory;
import org.zinder.zircon.node.config.NodeConfig;
import org.zinder.zircon.node.config.SystemPaths;
import org.zinder.zircon.node.runtime.StatusReport;
import org.zinder.zircon.node.runtime.ZirconNode;

/** A node that lives until the command's process exits. */
final class EmbeddedNode {
    private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(45);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private EmbeddedNode() {}

    /** Starts a node and waits until it can fetch. Without {@code dataDirectory} it keeps only its color and guards. */
    static ApiEndpoint start(Path inviteFile, @Nullable Path dataDirectory, List<InetSocketAddress> addedSeeds)
            throws IOException, InterruptedException {
        Path stateDirectory = SystemPaths.getReaderStateDirectory();
        String statePaths = stateDirectory
                + (dataDirectory == null ? "" : " and " + new DataDirectory(dataDirectory).getStateFile());
        ZirconNode node = dataDirectory == null
                ? startReader(inviteFile, stateDirectory, addedSeeds)
                : ZirconNode.startEmbedded(
                        NodeConfig.createEphemeral(dataDirectory, inviteFile).withAddedSeeds(addedSeeds));
        Runtime.getRuntime().addShutdownHook(new Thread(node::close));
        waitForFirstTunnel(node, statePaths);

        return node.getApiEndpoint();
    }

    private static ZirconNode startReader(Path inviteFile, Path stateDirectory, List<InetSocketAddress> addedSeeds)
            throws IOException {
        try {
            return ZirconNode.startReader(inviteFile, stateDirectory, addedSeeds);
        } catch (FileSystemException e) {
            throw new CommandException(
                    ExitCode.FAILURE,
                    "cannot keep the guards in " + stateDirectory
                            + "; make it writable, or add --data-dir DIR, which keeps your color",
                    e);
        }
    }

    private static void waitForFirstTunnel(ZirconNode node, String statePaths) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (node.getTunnelCount() == 0) {
            for (StatusReport.Problem problem : node.getStatus().problems()) {
                if (problem.code().equals("invite_revoked")) {
                    throw new CommandException(
                            ExitCode.FAILURE, "the network's authority has revoked this invite; ask for a new one");
                }
                if (problem.code().equals("color_conflict")) {
                    throw new CommandException(ExitCode.FAILURE, statePaths + ": " + problem.message());
                }
            }
            if (System.nanoTime() - startNanos > JOIN_TIMEOUT.toNanos()) {
                throw new CommandException(
                        ExitCode.RETRY_LATER,
                        "retry later: could not join the invite's network within " + JOIN_TIMEOUT.toSeconds()
                                + " s. If the seeds have moved, get a new invite or add --seed HOST:PORT."
                                + " If no seed has your saved color any more: " + StatusReport.COLOR_RESET_ADVICE
                                + " At this address, the former seeds could see what you read");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
