package org.zinder.zircon.testbed.audit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.zinder.zircon.testbed.audit.Classifier.Sample;

/** Gradient-boosted decision trees with logistic loss. Training is deterministic. */
final class BoostedTrees {
    private static final int TREE_COUNT = 80;
    private static final int MAX_DEPTH = 4;
    private static final int MIN_LEAF_SIZE = 20;
    private static final double LEARNING_RATE = 0.1;
    private static final double L2_PENALTY = 5;

    private final List<Sample> samples;
    private final List<Node> trees = new ArrayList<>();
    private final double[] residuals;
    private final double[] hessians;

    private sealed interface Node {
        double computeScore(double[] features);
    }

    private record Leaf(double score) implements Node {
        @Override
        public double computeScore(double[] features) {
            return score;
        }
    }

    private record Branch(Split split, Node lower, Node upper) implements Node {
        @Override
        public double computeScore(double[] features) {
            return (split.isLower(features) ? lower : upper).computeScore(features);
        }
    }

    private record Split(int featureIndex, double threshold, double gain) {
        boolean isLower(double[] features) {
            return features[featureIndex] <= threshold;
        }
    }

    /** Trains on {@code samples}, which must not be empty. */
    BoostedTrees(List<Sample> samples) {
        this.samples = samples;
        this.residuals = new double[samples.size()];
        this.hessians = new double[samples.size()];
        List<int[]> sortedRows = IntStream.range(0, samples.getFirst().features().length)
                .mapToObj(this::sortRows)
                .toList();
        double[] scores = new double[samples.size()];
        while (trees.size() < TREE_COUNT) {
            for (int row = 0; row < scores.length; row++) {
                double probability = 1 / (1 + Math.exp(-scores[row]));
                residuals[row] = (samples.get(row).positive() ? 1 : 0) - probability;
                hessians[row] = probability * (1 - probability);
            }
            Node tree = buildTree(sortedRows, MAX_DEPTH);
            trees.add(tree);
            Arrays.setAll(
                    scores,
                    row -> scores[row] + tree.computeScore(samples.get(row).features()));
        }
    }

    /** The log-odds that a sample with {@code features} is positive. */
    double computeScore(double[] features) {
        return trees.stream().mapToDouble(tree -> tree.computeScore(features)).sum();
    }

    private int[] sortRows(int featureIndex) {
        return IntStream.range(0, samples.size())
                .boxed()
                .sorted(Comparator.comparingDouble(row -> samples.get(row).features()[featureIndex]))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** {@code sortedRows} has the indexes of the node's samples once per feature, in that feature's order. */
    private Node buildTree(List<int[]> sortedRows, int remainingDepth) {
        double residualSum = sumRows(residuals, sortedRows.getFirst());
        double hessianSum = sumRows(hessians, sortedRows.getFirst());
        Split best = new Split(0, 0, 0);
        for (int featureIndex = 0; remainingDepth > 0 && featureIndex < sortedRows.size(); featureIndex++) {
            Split split = findSplit(featureIndex, sortedRows.get(featureIndex), residualSum, hessianSum);
            best = split.gain() > best.gain() ? split : best;
        }
        return best.gain() > 0
                ? buildBranch(best, sortedRows, remainingDepth - 1)
                : new Leaf(LEARNING_RATE * residualSum / (hessianSum + L2_PENALTY));
    }

    private Branch buildBranch(Split split, List<int[]> sortedRows, int remainingDepth) {
        IntPredicate isLower = row -> split.isLower(samples.get(row).features());
        return new Branch(
                split,
                buildTree(filterRows(sortedRows, isLower), remainingDepth),
                buildTree(filterRows(sortedRows, isLower.negate()), remainingDepth));
    }

    private Split findSplit(int featureIndex, int[] rows, double residualSum, double hessianSum) {
        Split best = new Split(featureIndex, 0, 0);
        double lowerResidualSum = 0;
        double lowerHessianSum = 0;
        for (int lowerCount = 1; lowerCount <= rows.length - MIN_LEAF_SIZE; lowerCount++) {
            int row = rows[lowerCount - 1];
            lowerResidualSum += residuals[row];
            lowerHessianSum += hessians[row];
            double threshold = samples.get(row).features()[featureIndex];
            if (lowerCount >= MIN_LEAF_SIZE
                    && threshold < samples.get(rows[lowerCount]).features()[featureIndex]) {
                double gain = computeGain(lowerResidualSum, lowerHessianSum)
                        + computeGain(residualSum - lowerResidualSum, hessianSum - lowerHessianSum)
                        - computeGain(residualSum, hessianSum);
                best = gain > best.gain() ? new Split(featureIndex, threshold, gain) : best;
            }
        }
        return best;
    }

    private static double computeGain(double residualSum, double hessianSum) {
        return residualSum * residualSum / (hessianSum + L2_PENALTY);
    }

    private static double sumRows(double[] values, int[] rows) {
        return IntStream.of(rows).mapToDouble(row -> values[row]).sum();
    }

    private static List<int[]> filterRows(List<int[]> sortedRows, IntPredicate filter) {
        return sortedRows.stream()
                .map(rows -> IntStream.of(rows).filter(filter).toArray())
                .toList();
    }
}
