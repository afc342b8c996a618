package org.zinder.zircon.testbed.audit;

import java.util.Collection;
import java.util.Locale;
import java.util.function.Predicate;

/** A fraction from 0 to 1, and the number of trials behind it. It is NaN without trials, which meets no limit. */
public record Share(double value, long trialCount) {
    /** Chance alone exceeds this many standard errors in 1 of 1,000 comparisons. */
    private static final double SIGNIFICANT_STANDARD_ERRORS = 3.3;

    static Share of(long hitCount, long trialCount) {
        return new Share((double) hitCount / trialCount, trialCount);
    }

    static <T> Share measure(Collection<T> trials, Predicate<T> isHit) {
        return of(trials.stream().filter(isHit).count(), trials.size());
    }

    Share addTrials(Share other) {
        if (trialCount == 0 || other.trialCount == 0) {
            return trialCount == 0 ? other : this;
        }
        long totalCount = trialCount + other.trialCount;
        return new Share((value * trialCount + other.value * other.trialCount) / totalCount, totalCount);
    }

    boolean differsSignificantlyFrom(double fraction) {
        return Math.abs(value - fraction)
                >= SIGNIFICANT_STANDARD_ERRORS * Math.sqrt(fraction * (1 - fraction) / trialCount);
    }

    static String formatPercent(double fraction) {
        return String.format(Locale.ROOT, fraction > 0 && fraction < 0.01 ? "%.3f%%" : "%.1f%%", 100 * fraction);
    }
}
