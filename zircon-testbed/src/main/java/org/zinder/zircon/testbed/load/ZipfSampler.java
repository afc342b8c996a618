package org.zinder.zircon.testbed.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws rank {@code r}, counted from 0, with a probability proportional to {@code 1 / (r + 1)}. */
public final class ZipfSampler {
    private final double[] cumulativeWeights;

    public ZipfSampler(int rankCount) {
        cumulativeWeights = new double[rankCount];
        Arrays.setAll(cumulativeWeights, rank -> 1.0 / (rank + 1));
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    }

    public int drawRank(RandomGenerator random) {
        int index = Arrays.binarySearch(
                cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
        return index >= 0 ? index : -index - 1;
    }
}
