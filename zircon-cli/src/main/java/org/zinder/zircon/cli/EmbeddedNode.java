package org.zinder.zircon.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.node.client.LocalFiles;
import org.zinder.zircon.node.config.ApiEndpoint;
import org.zinder.zircon.node.config.NodeConfig;
import org.zinder.zircon.node.runtime.ZirconNode;

/** A node that lives until the command's process exits. */
final class EmbeddedNode {
    private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(45);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private EmbeddedNode() {}

    /** Starts a node and waits until it can fetch. Without {@code dataDirectory} it uses a temporary one. */
    static ApiEndpoint start(Path inviteFile, @Nullable Path dataDirectory) throws IOException, InterruptedException {
        Path directory = dataDirectory != null ? dataDirectory : Files.createTempDirectory("zircon-");
        Runnable removeDirectory = dataDirectory != null ? () -> {} : () -> deleteDirectory(directory);
        ZirconNode node;
        try {
            node = ZirconNode.start(NodeConfig.createEphemeral(directory, inviteFile));
        } catch (IOException | RuntimeException e) {
            removeDirectory.run();
            throw e;
        }
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            node.close();
            removeDirectory.run();
        }));
        waitUntilReady(node);
        return node.getApiEndpoint();
    }

    private static void waitUntilReady(ZirconNode node) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!node.getStatus().ready()) {
            if (System.nanoTime() - startNanos > JOIN_TIMEOUT.toNanos()) {
                throw new CommandException(
                        ExitCode.RETRY_LATER,
                        "retry later: could not join the invite's network within " + JOIN_TIMEOUT.toSeconds() + " s");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static void deleteDirectory(Path directory) {
        try {
            LocalFiles.deleteRecursively(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
