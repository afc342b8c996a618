import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The highest share of the donated space at which every key has 12 copies, 1 to 4 in each color, without churn.
 * Usage: java UsableSpace.java NODE_COUNT bimodal|log-uniform|uniform REACH_GAPS FALLBACK_FACTOR RANK_PENALTY_GAPS
 * The next copy goes to the color with the lowest distance plus penalty per copy, so a penalty of 1000 prefers 3 in each.
 */
public class UsableSpace {
    static final int KEYS_PER_NODE = 4;
    static final int FALLBACK_COPY_COUNT = 2;
    static final double FILL_LIMIT = 0.92;
    static double fallbackFactor;

    record Node(double location, int color, double quota) {}

    public static void main(String[] arguments) {
        int nodeCount = Integer.parseInt(arguments[0]);
        fallbackFactor = Double.parseDouble(arguments[3]);
        SplittableRandom random = new SplittableRandom(1);
        List<Node> nodes = new ArrayList<>();
        for (int index = 0; index < nodeCount; index++) {
            double quota = switch (arguments[1]) {
                case "bimodal" -> random.nextDouble() < 0.8 ? 5 : 50;
                case "log-uniform" -> 5 * Math.pow(10, random.nextDouble());
                default -> random.nextDouble(5, 50);
            };
            nodes.add(new Node(random.nextDouble(nodeCount), index % 4, quota));
        }
        nodes.sort(Comparator.comparingDouble(Node::location));
        double low = 0.1;
        double high = FILL_LIMIT;
        while (high - low > 0.015) {
            double share = (low + high) / 2;
            if (canPlaceKeys(nodes.toArray(Node[]::new), nodeCount, share, Double.parseDouble(arguments[2]),
                    Double.parseDouble(arguments[4]))) {
                low = share;
            } else {
                high = share;
            }
        }
        System.out.printf("%s: %.0f%%%n", String.join(" ", arguments), 100 * low);
    }

    /** Narrows the radius of each overfull node until none is left, or a key lacks copies. */
    static boolean canPlaceKeys(Node[] nodes, int ringSize, double share, double reach, double rankPenalty) {
        double keyCost = share * Arrays.stream(nodes).mapToDouble(Node::quota).sum() / 12 / ringSize / KEYS_PER_NODE;
        double[] locations = Arrays.stream(nodes).mapToDouble(Node::location).toArray();
        double[] radii = new double[nodes.length];
        Arrays.fill(radii, reach);
        double[][] distances = new double[nodes.length][16];
        for (boolean changed = true; changed; ) {
            int[] keyCounts = new int[nodes.length];
            int[][] candidates = new int[4][8];
            double[][] candidateDistances = new double[4][8];
            for (int keyIndex = 0; keyIndex < ringSize * KEYS_PER_NODE; keyIndex++) {
                double key = (keyIndex + 0.5) / KEYS_PER_NODE;
                int right = -Arrays.binarySearch(locations, key) - 1;
                int left = right - 1;
                int[] counts = new int[4];
                int[] fallbackCounts = new int[4];
                for (int candidateCount = 0; candidateCount < 16; ) {
                    double leftDistance = key - (left < 0 ? locations[left + nodes.length] - ringSize : locations[left]);
                    double rightDistance =
                            (right >= nodes.length ? locations[right - nodes.length] + ringSize : locations[right]) - key;
                    double distance = Math.min(leftDistance, rightDistance);
                    if (distance > reach) {
                        break;
                    }
                    int index = Math.floorMod(leftDistance < rightDistance ? left-- : right++, nodes.length);
                    int color = nodes[index].color;
                    if (distance <= radii[index] && counts[color] < 4) {
                        candidates[color][counts[color]] = index;
                        candidateDistances[color][counts[color]] = distance;
                        counts[color]++;
                        candidateCount++;
                    } else if (distance <= fallbackFactor * radii[index] && fallbackCounts[color] < 4) {
                        candidates[color][4 + fallbackCounts[color]] = index;
                        candidateDistances[color][4 + fallbackCounts[color]++] = distance;
                    }
                }
                for (int color = 0; color < 4; color++) {
                    for (int rank = 0; rank < fallbackCounts[color] && counts[color] < FALLBACK_COPY_COUNT; rank++) {
                        candidates[color][counts[color]] = candidates[color][4 + rank];
                        candidateDistances[color][counts[color]++] = candidateDistances[color][4 + rank];
                    }
                }
                int[] ranks = new int[4];
                for (int copyCount = 0; copyCount < 12; copyCount++) {
                    int best = -1;
                    double bestScore = Double.MAX_VALUE;
                    for (int color = 0; color < 4; color++) {
                        if (ranks[color] < counts[color] && (copyCount >= 4 || color == copyCount)) {
                            double score = candidateDistances[color][ranks[color]] + rankPenalty * ranks[color];
                            best = score < bestScore ? color : best;
                            bestScore = Math.min(score, bestScore);
                        }
                    }
                    if (best < 0) {
                        return false;
                    }
                    int index = candidates[best][ranks[best]];
                    if (keyCounts[index] == distances[index].length) {
                        distances[index] = Arrays.copyOf(distances[index], 2 * keyCounts[index]);
                    }
                    double distance = candidateDistances[best][ranks[best]++];
                    distances[index][keyCounts[index]++] = distance > radii[index] ? distance / fallbackFactor : distance;
                }
            }
            changed = false;
            for (int index = 0; index < nodes.length; index++) {
                int capacity = (int) Math.round(FILL_LIMIT * nodes[index].quota / keyCost);
                if (keyCounts[index] > capacity) {
                    Arrays.sort(distances[index], 0, keyCounts[index]);
                    radii[index] = distances[index][capacity] * 0.9999;
                    changed = true;
                }
            }
        }
        return true;
    }
}
