package org.zinder.zircon.cli;

import org.zinder.zircon.testbed.impairment.NetworkProfile;
import picocli.CommandLine.Option;

/** The options that {@code cluster up} and {@code demo} share. */
final class ClusterNodeOptions {
    @Option(
            names = "--nodes-per-process",
            paramLabel = "N",
            description = "Nodes that share the threads of one JVM. Default: ${DEFAULT-VALUE}.")
    int nodesPerProcess = 1;

    @Option(
            names = "--profile",
            paramLabel = "PROFILE",
            description = "Emulated network: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    NetworkProfile profile = NetworkProfile.LOOPBACK;
}
