package org.zinder.zircon.testbed.load;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The exact latencies of a set of requests. A request that was refused or failed has waited forever. */
public final class LatencyDistribution {
    private static final int PROMISED_MILLIS = 5_000;

    private final NavigableMap<Integer, Long> countsByMillis = new TreeMap<>();
    private long failedCount;

    public void addSuccess(int millis) {
        countsByMillis.merge(millis, 1L, Long::sum);
    }

    public void addFailures(long count) {
        failedCount += count;
    }

    public void addAll(LatencyDistribution other) {
        other.countsByMillis.forEach((millis, count) -> countsByMillis.merge(millis, count, Long::sum));
        failedCount += other.failedCount;
    }

    public long getCount() {
        return sumCounts(countsByMillis) + failedCount;
    }

    public long getFailedCount() {
        return failedCount;
    }

    /** The nearest-rank quantile at {@code permille} thousandths. It is infinite on a failure, and without requests. */
    public double findQuantileMillis(int permille) {
        long remainingCount = Math.ceilDiv(getCount() * permille, 1000);
        for (Map.Entry<Integer, Long> entry : countsByMillis.entrySet()) {
            remainingCount -= entry.getValue();
            if (remainingCount <= 0) {
                return entry.getKey();
            }
        }
        return Double.POSITIVE_INFINITY;
    }

    /** Returns 0 without requests. */
    public double computeShareWithin5Seconds() {
        return (double) sumCounts(countsByMillis.headMap(PROMISED_MILLIS, true)) / Math.max(1, getCount());
    }

    private static long sumCounts(Map<Integer, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }
}
