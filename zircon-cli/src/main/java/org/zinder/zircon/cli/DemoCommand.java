package org.zinder.zircon.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.zinder.zircon.node.client.LocalFiles;
import org.zinder.zircon.testbed.bench.Demo;
import org.zinder.zircon.testbed.cluster.Cluster;
import org.zinder.zircon.testbed.cluster.ClusterSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code zircon demo}. */
@Command(
        description = "Start a local cluster, publish a file, crash a fifth of the nodes, fetch, verify and stop.",
        footer = "%nWith less than 5 GB of memory, use --nodes-per-process 8.")
final class DemoCommand implements Callable<Integer> {
    private static final int CLUSTER_SIZE = 32;
    private static final long FILE_BYTES = 7_000_000;
    private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(30);

    /**
     * The demo's processes end before optimized code would pay for its compilation, so this halves their CPU time. It
     * disables the cryptographic intrinsics and must never apply to a benchmark. See journal/testbed.md.
     */
    private static final List<String> JVM_OPTIONS = List.of("-XX:+TieredCompilation", "-XX:TieredStopAtLevel=1");

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    @Mixin
    ClusterNodeOptions nodeOptions = new ClusterNodeOptions();

    private volatile boolean cancelled;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterSettings settings = ClusterSettings.createLocal(
                        CLUSTER_SIZE, nodeOptions.nodesPerProcess, nodeOptions.profile)
                .withJvmOptions(JVM_OPTIONS);
        Path directory = Files.createTempDirectory("zircon-demo-");
        CountDownLatch cleanedUp = new CountDownLatch(1);
        Thread mainThread = Thread.currentThread();
        Thread hook = new Thread(() -> cancelDemo(mainThread, cleanedUp));
        Runtime.getRuntime().addShutdownHook(hook);
        try {
            runDemo(new Cluster(directory, spec.commandLine().getErr()::println), settings);
            LocalFiles.deleteRecursively(directory);
            spec.commandLine().getErr().println("stopped all nodes");
        } catch (IOException | InterruptedException | RuntimeException e) {
            if (!cancelled) {
                spec.commandLine().getErr().println("the nodes' logs remain in " + directory);
                throw e;
            }
            LocalFiles.deleteRecursively(directory);
            return ExitCode.FAILURE.getValue();
        } finally {
            cleanedUp.countDown();
        }
        return ExitCode.SUCCESS.getValue();
    }

    private void runDemo(Cluster cluster, ClusterSettings settings) throws IOException, InterruptedException {
        try (var _ = cluster.startAttached(settings)) {
            new Demo(cluster, FILE_BYTES, spec.commandLine().getOut()::println).run();
        }
    }

    /** Runs on Ctrl-C and SIGTERM. After SIGKILL the nodes notice that their owner has exited. */
    private void cancelDemo(Thread mainThread, CountDownLatch cleanedUp) {
        cancelled = true;
        mainThread.interrupt();
        try {
            var _ = cleanedUp.await(CLEANUP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
