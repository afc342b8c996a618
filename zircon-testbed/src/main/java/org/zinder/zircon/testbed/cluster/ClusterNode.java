package org.zinder.zircon.testbed.cluster;

import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import org.zinder.zircon.node.config.Addresses;
import org.zinder.zircon.node.config.ApiEndpoint;
import org.zinder.zircon.node.config.DataDirectory;

/**
 * One entry of {@code cluster.json}.
 *
 * @param processId a random id on the command line of process {@code pid}, which detects the reuse of {@code pid}
 * @param startAtEpochMillis when the process starts the node; a new value restarts it
 * @param crashed whether a command has stopped the node; a signal from elsewhere does not set it
 * @param cutOff whether the node is on the minority side of the partition
 */
public record ClusterNode(
        int index,
        long pid,
        String dataDir,
        String logFile,
        String listenAddress,
        String apiUrl,
        String apiToken,
        String processId,
        long startAtEpochMillis,
        boolean crashed,
        boolean cutOff) {

    public ApiEndpoint toApiEndpoint() {
        return new ApiEndpoint(URI.create(apiUrl), apiToken);
    }

    public DataDirectory toDataDirectory() {
        return new DataDirectory(Path.of(dataDir));
    }

    public NodeProcess toProcess() {
        return new NodeProcess(pid, processId, logFile);
    }

    InetSocketAddress toSocketAddress() {
        return Addresses.parse(listenAddress);
    }

    ClusterNode withProcess(NodeProcess process, long newStartAtEpochMillis) {
        return copyWith(process, Math.max(newStartAtEpochMillis, startAtEpochMillis + 1), false, cutOff);
    }

    ClusterNode withCrash() {
        return copyWith(toProcess(), startAtEpochMillis, true, cutOff);
    }

    ClusterNode withCutOff(boolean newCutOff) {
        return copyWith(toProcess(), startAtEpochMillis, crashed, newCutOff);
    }

    private ClusterNode copyWith(NodeProcess process, long newStartAt, boolean newCrashed, boolean newCutOff) {
        return new ClusterNode(
                index,
                process.pid(),
                dataDir,
                process.logFile(),
                listenAddress,
                apiUrl,
                apiToken,
                process.id(),
                newStartAt,
                newCrashed,
                newCutOff);
    }

    /** Omits the token. */
    @Override
    public String toString() {
        return "node " + index;
    }
}
