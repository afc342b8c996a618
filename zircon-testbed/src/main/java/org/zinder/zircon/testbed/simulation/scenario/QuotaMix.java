package org.zinder.zircon.testbed.simulation.scenario;

import java.util.Locale;
import java.util.random.RandomGenerator;

/** How much space the nodes donate. */
public enum QuotaMix {
    /** Uniform from 5 to 50 GB. */
    UNIFORM,
    /** From 5 to 50 GB with a uniform logarithm. */
    LOG_UNIFORM,
    /** 5 GB for 80% of the nodes, and 50 GB for the others. */
    BIMODAL;

    private static final long MIN_BYTES = 5_000_000_000L;
    private static final long MAX_BYTES = 50_000_000_000L;
    private static final double SMALL_DONOR_SHARE = 0.8;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    long drawQuotaBytes(RandomGenerator random) {
        return switch (this) {
            case UNIFORM -> random.nextLong(MIN_BYTES, MAX_BYTES);
            case LOG_UNIFORM ->
                (long) (MIN_BYTES * StrictMath.pow((double) MAX_BYTES / MIN_BYTES, random.nextDouble()));
            case BIMODAL -> random.nextDouble() < SMALL_DONOR_SHARE ? MIN_BYTES : MAX_BYTES;
        };
    }
}
