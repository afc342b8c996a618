package org.zinder.zircon.testbed.audit;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Guesses a label from one feature, split into deciles, or from all features. It is trained and scored on separate
 * samples, so that noise does not count as success.
 */
@SuppressWarnings("ArrayRecordComponent") // No record here is compared or hashed.
final class Classifier {
    private static final int BIN_COUNT = 10;

    /** A precision counts only for a rule that applies to at least this share of the samples. */
    private static final double MIN_COVERAGE = 0.05;

    /** What the observer measured, and the truth. */
    record Sample(boolean positive, double... features) {}

    /** The counts of each bin of one feature. */
    private record Histogram(long[] positives, long[] negatives) {
        long countSamples(int bin) {
            return positives[bin] + negatives[bin];
        }

        Share getPrecision(int bin) {
            return Share.of(positives[bin], countSamples(bin));
        }

        /** The balanced accuracy of guessing the label that is more likely in the same bin of {@code training}. */
        Share getBalancedAccuracy(Histogram training) {
            double sum = 0;
            for (int bin = 0; bin < positives.length; bin++) {
                sum += getShare(training.positives, bin) > getShare(training.negatives, bin)
                        ? getShare(positives, bin)
                        : getShare(negatives, bin);
            }
            return new Share(
                    sum / 2,
                    LongStream.of(positives).sum() + LongStream.of(negatives).sum());
        }

        private static double getShare(long[] counts, int bin) {
            return (double) counts[bin] / LongStream.of(counts).sum();
        }
    }

    private record Rule(Share training, Share test) {}

    /** The test samples, grouped by the score of a model over all features. */
    record Ranking(NavigableMap<Double, List<Sample>> samplesByScore) {
        /** The precision at the highest threshold that finds the share {@code recall} of the positive samples. */
        Share getPrecision(double recall) {
            double requiredCount = recall
                    * samplesByScore.values().stream()
                            .mapToLong(Ranking::countPositives)
                            .sum();
            long positiveCount = 0;
            long guessCount = 0;
            for (List<Sample> tied : samplesByScore.descendingMap().values()) {
                if (positiveCount < requiredCount) {
                    positiveCount += countPositives(tied);
                    guessCount += tied.size();
                }
            }
            return Share.of(positiveCount, guessCount);
        }

        private static long countPositives(List<Sample> samples) {
            return samples.stream().filter(Sample::positive).count();
        }
    }

    private Classifier() {}

    static Ranking rankSamples(List<Sample> training, List<Sample> test) {
        BoostedTrees model = new BoostedTrees(training);
        return new Ranking(new TreeMap<>(
                test.stream().collect(Collectors.groupingBy(sample -> model.computeScore(sample.features())))));
    }

    /** The precision of the most precise bin. */
    static Share measurePrecision(List<Sample> samples) {
        return selectBest(
                samples,
                (training, test) -> IntStream.range(0, training.positives().length)
                        .filter(bin -> training.countSamples(bin) >= MIN_COVERAGE * samples.size() / 2)
                        .mapToObj(bin -> new Rule(training.getPrecision(bin), test.getPrecision(bin))));
    }

    static Share measureBalancedAccuracy(List<Sample> samples) {
        return selectBest(
                samples,
                (training, test) -> Stream.of(
                        new Rule(training.getBalancedAccuracy(training), test.getBalancedAccuracy(training))));
    }

    private static Share selectBest(List<Sample> samples, BiFunction<Histogram, Histogram, Stream<Rule>> listRules) {
        return IntStream.range(0, samples.isEmpty() ? 0 : samples.getFirst().features().length)
                .boxed()
                .flatMap(feature -> {
                    double[] edges = computeEdges(samples, feature);
                    return listRules.apply(
                            countBins(samples, feature, edges, 0), countBins(samples, feature, edges, 1));
                })
                .max(Comparator.comparingDouble(rule -> rule.training().value()))
                .map(Rule::test)
                .orElse(Share.of(0, 0));
    }

    private static double[] computeEdges(List<Sample> samples, int feature) {
        double[] sorted = samples.stream()
                .mapToDouble(sample -> sample.features()[feature])
                .sorted()
                .toArray();
        // An edge just above each decile gives a frequent value a bin of its own.
        return IntStream.range(1, BIN_COUNT)
                .mapToDouble(decile -> sorted[decile * sorted.length / BIN_COUNT])
                .flatMap(value -> DoubleStream.of(value, Math.nextUp(value)))
                .distinct()
                .toArray();
    }

    private static Histogram countBins(List<Sample> samples, int feature, double[] edges, int firstIndex) {
        Histogram histogram = new Histogram(new long[edges.length + 1], new long[edges.length + 1]);
        for (int index = firstIndex; index < samples.size(); index += 2) {
            Sample sample = samples.get(index);
            int bin = (int) DoubleStream.of(edges)
                    .filter(edge -> edge <= sample.features()[feature])
                    .count();
            (sample.positive() ? histogram.positives() : histogram.negatives())[bin]++;
        }
        return histogram;
    }
}
