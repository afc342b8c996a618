package org.zinder.zircon.testbed.audit;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One measured figure.
 *
 * @param limit the highest acceptable value, or null for a figure that is only reported
 * @param control the same measurement with the protection removed
 */
public record Finding(
        String description,
        Share measured,
        @Nullable Double limit,
        @Nullable Share control) {
    static Finding createReported(String description, Share measured) {
        return new Finding(description, measured, null, null);
    }

    /** A control within the limit fails too, because the experiment then proves nothing. */
    public boolean isPassed() {
        return limit == null || (measured.value() <= limit && control != null && control.value() > limit);
    }

    /** Whether sampling error is too small to move the figure or its control across the limit. */
    public boolean isConclusive() {
        return limit == null
                || (measured.differsSignificantlyFrom(limit)
                        && control != null
                        && control.differsSignificantlyFrom(limit));
    }

    Finding addTrials(Finding other) {
        return new Finding(
                description,
                measured.addTrials(other.measured),
                limit,
                control == null || other.control == null ? null : control.addTrials(other.control));
    }

    public static String formatHeader() {
        return formatColumns("result", "measured", "trials", "limit", "control", "figure");
    }

    public String formatRow() {
        return formatColumns(
                limit == null ? "-" : !isConclusive() ? "UNSURE" : isPassed() ? "pass" : "FAIL",
                Share.formatPercent(measured.value()),
                Long.toString(measured.trialCount()),
                limit == null ? "-" : Share.formatPercent(limit),
                control == null ? "-" : Share.formatPercent(control.value()),
                description);
    }

    private static String formatColumns(Object... columns) {
        return String.format(Locale.ROOT, "%-6s %9s %8s %7s %8s  %s", columns);
    }
}
