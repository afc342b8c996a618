package org.zinder.zircon.core.repair;

import java.util.Map;
import java.util.NavigableMap;
import org.zinder.zircon.core.model.StorageRange;
import java.util.TreeMap;

/**
 * The copies that repair would assign to this node with an unlimited pull radius, by distance. Among full nodes, the
 * closest one with space would otherwise get hours of copies while the next ones are idle.
 */
final class PullDemand {
    /** Distances are rounded up to this many significant bits, which limits the buckets to about 3,700. */
    private static final int DISTANCE_BITS = 7;

    /** A pull radius stays while the demand within it is between these shares of the budget. */
    private static final double MIN_BUDGET_SHARE = 0.25;

    private static final double MAX_BUDGET_SHARE = 1.5;

    private final NavigableMap<Long, Long> bytesByDistance = new TreeMap<>();

    void addCopy(long distance, long costBytes) {
        bytesByDistance.merge(distance | ((Long.highestOneBit(distance | 1) - 1) >> (DISTANCE_BITS - 1)), costBytes, Long::sum);
    }

    /** The radius that includes about {@code budgetBytes} of the demand, and at least one copy. */
    long selectPullRadius(long currentRadius, long budgetBytes) {
        if (sumBytes(StorageRange.UNLIMITED_RADIUS) <= budgetBytes) {
            return StorageRange.UNLIMITED_RADIUS;
        }
        long currentBytes = sumBytes(currentRadius);
        if (currentBytes > MIN_BUDGET_SHARE * budgetBytes && currentBytes <= MAX_BUDGET_SHARE * budgetBytes) {
            return currentRadius;
        }
        long radius = bytesByDistance.firstKey();
        long totalBytes = 0;
        for (Map.Entry<Long, Long> bucket : bytesByDistance.entrySet()) {
            totalBytes += bucket.getValue();
            radius = totalBytes <= budgetBytes ? bucket.getKey() : radius;
        }
        return radius;
    }

    private long sumBytes(long radius) {
        return bytesByDistance.headMap(radius, true).values().stream().mapToLong(Long::longValue).sum();
    }
}
