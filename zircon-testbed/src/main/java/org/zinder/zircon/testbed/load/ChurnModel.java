package org.zinder.zircon.testbed.load;

import java.util.Locale;
import java.util.random.RandomGenerator;

/** How long nodes stay and whether they return. Sessions last 6.7 hours on average, so 15% of nodes leave each hour. */
public enum ChurnModel {
    NONE,
    /** Weibull sessions of shape 0.6. Nine of ten nodes return with their disk, after a mean of 8 hours. */
    RETURNING,
    /** Exponential sessions. A new, empty node replaces each one that leaves. */
    PERMANENT;

    public static final double DEPARTURE_PERCENT_PER_HOUR = 15;

    private static final double MEAN_SESSION_SECONDS = 3600 / (DEPARTURE_PERCENT_PER_HOUR / 100);
    private static final double MEAN_ABSENCE_SECONDS = 8 * 3600;
    private static final double WEIBULL_SHAPE = 0.6;

    /** The gamma function at 1 + 1 / {@link #WEIBULL_SHAPE}: the mean of a Weibull distribution of scale 1. */
    private static final double WEIBULL_MEAN = 1.504575;

    /** A sequence of sessions has forgotten its start after this long. */
    private static final double STATIONARY_AFTER_SECONDS = 40 * MEAN_SESSION_SECONDS;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    public double getReturnProbability() {
        return this == RETURNING ? 0.9 : 0;
    }

    /** The stationary number of absent nodes that will return, per online node. */
    public double getAbsentRatio() {
        return getReturnProbability() * MEAN_ABSENCE_SECONDS / MEAN_SESSION_SECONDS;
    }

    public double drawSessionSeconds(RandomGenerator random) {
        return switch (this) {
            case NONE -> Double.POSITIVE_INFINITY;
            case RETURNING ->
                MEAN_SESSION_SECONDS / WEIBULL_MEAN * StrictMath.pow(random.nextExponential(), 1 / WEIBULL_SHAPE);
            case PERMANENT -> MEAN_SESSION_SECONDS * random.nextExponential();
        };
    }

    /** The session of a node that is online at a random moment. Long sessions are met more often. */
    public Session drawCurrentSession(RandomGenerator random) {
        double startSeconds = -STATIONARY_AFTER_SECONDS;
        double endSeconds = startSeconds;
        while (endSeconds < 0) {
            startSeconds = endSeconds;
            endSeconds += drawSessionSeconds(random);
        }
        return new Session(-startSeconds, endSeconds);
    }

    public double drawAbsenceSeconds(RandomGenerator random) {
        return MEAN_ABSENCE_SECONDS * random.nextExponential();
    }

    /** The two parts are correlated: a node that has stayed long tends to stay longer. */
    public record Session(double ageSeconds, double remainingSeconds) {}
}
