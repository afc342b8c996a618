package org.zinder.zircon.testbed.audit;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.zinder.zircon.node.client.LocalFiles;
import org.zinder.zircon.testbed.cluster.Cluster;
import org.zinder.zircon.testbed.cluster.ClusterNode;
import org.zinder.zircon.testbed.cluster.ClusterSettings;
import org.zinder.zircon.testbed.cluster.NodeClients;

/** A local cluster in a new temporary directory. Closing it ends its processes and deletes the directory. */
final class TemporaryCluster implements Closeable {
    final Path directory = Files.createTempDirectory("zircon-audit-");
    final Cluster cluster = new Cluster(directory.resolve("cluster"), _ -> {});
    final NodeClients clients = new NodeClients();
    private Closeable processes = () -> {};

    TemporaryCluster() throws IOException {}

    List<ClusterNode> startNodes(ClusterSettings settings) throws IOException, InterruptedException {
        processes = cluster.startAttached(settings);
        return cluster.readState().nodes();
    }

    @Override
    public void close() throws IOException {
        clients.close();
        processes.close();
        LocalFiles.deleteRecursively(directory);
    }
}
