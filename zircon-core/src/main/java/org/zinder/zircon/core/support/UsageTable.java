package org.zinder.zircon.core.support;

import java.time.Duration;
import java.util.LinkedHashMap;
import org.zinder.zircon.core.host.Scheduler;

/**
 * Counts recent events by key. A count decays exponentially, so at a steady rate it settles at that rate times the time
 * constant, and a limit on it is a limit on both bursts and the rate.
 */
public final class UsageTable<K> {
    /** Past this many keys, the least recently incremented one is removed. */
    private static final int MAX_KEY_COUNT = 4096;

    private static final double MIN_RETAINED_COUNT = 0.9;

    private final Scheduler scheduler;
    private final double timeConstantNanos;
    private final LinkedHashMap<K, Usage> usageByKey = new LinkedHashMap<>(4);

    private record Usage(double count, long updatedAtNanos) {}

    public UsageTable(Scheduler scheduler, Duration timeConstant) {
        this.scheduler = scheduler;
        this.timeConstantNanos = (double) timeConstant.toNanos();
    }

    public double getCount(K key) {
        return usageByKey.get(key) instanceof Usage usage ? getDecayedCount(usage) : 0;
    }

    public void increment(K key) {
        usageByKey.putLast(key, new Usage(getCount(key) + 1, scheduler.getNanoTime()));
        while (usageByKey.size() > MAX_KEY_COUNT
                || getDecayedCount(usageByKey.firstEntry().getValue()) < MIN_RETAINED_COUNT) {
            usageByKey.pollFirstEntry();
        }
    }

    private double getDecayedCount(Usage usage) {
        return usage.count() * StrictMath.exp((usage.updatedAtNanos() - scheduler.getNanoTime()) / timeConstantNanos);
    }
}
