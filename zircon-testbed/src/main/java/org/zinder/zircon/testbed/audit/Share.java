package org.zinder.zircon.testbed.audit;

import java.util.Collection;
import java.util.Locale;
import java.util.function.Predicate;

/** A fraction from 0 to 1, and the number of trials behind it. It is NaN without trials, which meets no limit. */
public record Share(double value, long trialCount) {
    static Share of(long hitCount, long trialCount) {
        return new Share((double) hitCount / trialCount, trialCount);
    }

    static <T> Share measure(Collection<T> trials, Predicate<T> isHit) {
        return of(trials.stream().filter(isHit).count(), trials.size());
    }

    static String formatPercent(double fraction) {
        return String.format(Locale.ROOT, fraction > 0 && fraction < 0.01 ? "%.3f%%" : "%.1f%%", 100 * fraction);
    }
}
