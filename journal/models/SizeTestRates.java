import java.time.Duration;
import java.util.*;
import java.util.stream.*;
import org.zinder.zircon.core.NodeStatus;
import org.zinder.zircon.core.message.PeerStatus.Reachability;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.testbed.impairment.NetworkProfile;
import org.zinder.zircon.testbed.simulation.*;

/** Error rates of the size test. Arguments: PROFILE FIRST_SEED NODE_COUNT:SEED_COUNT... Odd seeds run with churn first. */
public class SizeTestRates {
    static final int[] SAMPLE_SECONDS = {15, 30, 60, 300};

    /** The error count at each sample time, and each node's last estimate as a share of its peak. */
    static class Tally {
        long nodeCount;
        long[] errorCounts = new long[SAMPLE_SECONDS.length];
        List<Double> shares = new ArrayList<>();

        public String toString() {
            Collections.sort(shares);
            return "%s of %d, share %.2f/%.2f/%.2f".formatted(Arrays.toString(errorCounts), nodeCount,
                    shares.get(shares.size() / 100), shares.get(shares.size() / 2), shares.get(shares.size() * 99 / 100));
        }
    }

    public static void main(String[] arguments) {
        NetworkProfile profile = arguments[0].equals("mixed") ? NetworkProfile.MIXED : NetworkProfile.REFERENCE;
        int firstSeed = Integer.parseInt(arguments[1]);
        for (String argument : List.of(arguments).subList(2, arguments.length)) {
            int nodeCount = Integer.parseInt(argument.split(":")[0]);
            int seedCount = Integer.parseInt(argument.split(":")[1]);
            Tally survivors = new Tally(), fifth = new Tally(), half = new Tally();
            List<Double> estimates = new ArrayList<>(), peaks = new ArrayList<>();
            long startMillis = System.currentTimeMillis();
            IntStream.range(2 * firstSeed, 2 * (firstSeed + seedCount)).parallel().forEach(run -> {
                boolean split = run % 2 == 0;
                try (SimulatedNetwork network = new SimulatedNetwork(run / 2, profile)) {
                    List<SimulatedNode> ring = buildNetwork(network, nodeCount, run / 2 % 2 == 1);
                    Map<SimulatedNode, Integer> peakByNode = new HashMap<>();
                    ring.forEach(node -> peakByNode.put(node, node.getStateStore().load().sizeHistory().peak()));
                    synchronized (estimates) {
                        ring.forEach(node -> estimates.add((double) getStatus(node).networkSize() / ring.size()));
                        ring.forEach(node -> peaks.add((double) peakByNode.get(node) / ring.size()));
                    }
                    List<SimulatedNode> cutOff = new ArrayList<>(ring.subList(0, split ? ring.size() / 2 : Math.round(ring.size() / 5f)));
                    network.partition(cutOff, PartitionDirection.BOTH);
                    for (int index = 0; index < SAMPLE_SECONDS.length; index++) {
                        network.runFor(Duration.ofSeconds(SAMPLE_SECONDS[index] - (index == 0 ? 0 : SAMPLE_SECONDS[index - 1])));
                        synchronized (estimates) {
                            for (SimulatedNode node : ring) {
                                Tally tally = split ? half : network.isCutOff(node) ? fifth : survivors;
                                tally.errorCounts[index] += getStatus(node).networkIntact() != (tally == survivors) ? 1 : 0;
                                if (index == SAMPLE_SECONDS.length - 1) {
                                    tally.nodeCount++;
                                    tally.shares.add((double) getStatus(node).networkSize() / peakByNode.get(node));
                                }
                            }
                        }
                    }
                }
            });
            System.out.printf("%s %d nodes, %d seeds, %d s: estimate %s peak %s%n  survivors %s%n  fifth     %s%n  half      %s%n",
                    arguments[0], nodeCount, seedCount, (System.currentTimeMillis() - startMillis) / 1000,
                    formatRange(estimates), formatRange(peaks), survivors, fifth, half);
        }
    }

    /** Returns the ring nodes in random order. The churn replaces half of the nodes in 5 minutes. */
    static List<SimulatedNode> buildNetwork(SimulatedNetwork network, int nodeCount, boolean churn) {
        network.addNodes(nodeCount, Role.PUBLISHER);
        network.runFor(Duration.ofSeconds(60));
        for (int count = 0; churn && count < nodeCount / 2; count++) {
            network.getNodes().get(SimulatedNetwork.SEED_COUNT + count).crash();
            network.addNode(Role.PUBLISHER);
            network.runFor(Duration.ofMinutes(5).dividedBy(nodeCount / 2));
        }
        network.runFor(Duration.ofSeconds(60));
        List<SimulatedNode> ring = new ArrayList<>(network.getRunningNodes());
        ring.removeIf(node -> getStatus(node).reachability() == Reachability.NONE);
        Collections.shuffle(ring, network.getRandom());
        return ring;
    }

    static String formatRange(List<Double> values) {
        Collections.sort(values);
        return "%.2f/%.2f/%.2f".formatted(values.get(values.size() / 100), values.get(values.size() / 2), values.get(values.size() * 99 / 100));
    }

    static NodeStatus getStatus(SimulatedNode node) {
        return node.getProtocolNode().getStatus();
    }
}
