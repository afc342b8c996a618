package org.zinder.zircon.testbed.cluster;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The status of all running nodes.
 *
 * @param notReady the indexes of the running nodes that are not ready or do not answer
 * @param sums each number of {@code GET /v1/status}, by its dotted path, summed over the nodes; true counts as 1
 */
public record ClusterSummary(int nodeCount, int runningCount, Set<Integer> notReady, Map<String, Long> sums) {
    private static final int CONCURRENCY = 32;

    public static ClusterSummary collect(Cluster cluster) throws IOException, InterruptedException {
        ClusterState state = cluster.readState();
        List<ClusterNode> running = state.findRunningNodes();
        ClusterSummary summary = new ClusterSummary(
                state.nodes().size(), running.size(), new ConcurrentSkipListSet<>(), new ConcurrentSkipListMap<>());
        try (NodeClients clients = new NodeClients()) {
            Parallel.forEach(running, CONCURRENCY, node -> summary.addNode(clients, node));
        }
        return summary;
    }

    public String formatJson() {
        return new JsonMapper().writerWithDefaultPrettyPrinter().writeValueAsString(this);
    }

    private void addNode(NodeClients clients, ClusterNode node) throws InterruptedException {
        try {
            JsonNode status = clients.fetchStatus(node);
            addValues("", status);
            if (!status.path("ready").asBoolean(false)) {
                notReady.add(node.index());
            }
        } catch (IOException notAnswering) {
            notReady.add(node.index());
        }
    }

    private void addValues(String prefix, JsonNode object) {
        object.forEachEntry((name, value) -> {
            if (value.isObject()) {
                addValues(prefix + name + ".", value);
            } else if (value.isIntegralNumber() || value.isBoolean()) {
                sums.merge(prefix + name, value.isBoolean() ? (value.asBoolean() ? 1 : 0) : value.asLong(), Long::sum);
            }
        });
    }
}
