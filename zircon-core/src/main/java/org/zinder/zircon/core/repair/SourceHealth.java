package org.zinder.zircon.core.repair;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.link.Neighbor;

/** Remembers which neighbors are busy, and which have listed chunks that they cannot deliver. */
final class SourceHealth {
    /** An honest neighbor may lose a few chunks between listing them and being asked for them. */
    private static final int MAX_CONSECUTIVE_FALSE_LISTINGS = 8;

    private static final long QUARANTINE_NANOS = Duration.ofMinutes(30).toNanos();

    private final Scheduler scheduler;
    private final Map<Neighbor, State> states = new HashMap<>(0);

    private static final class State {
        long availableAtNanos;
        long quarantinedUntilNanos;
        int falseListingCount;
    }

    SourceHealth(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void retainNeighbors(List<Neighbor> neighbors) {
        states.keySet().retainAll(neighbors);
    }

    /** The time before which {@code source} is not asked for a chunk. */
    long getAvailableAtNanos(Neighbor source) {
        return states.get(source) instanceof State state ? state.availableAtNanos : 0;
    }

    /** Whether reconciliation ignores {@code source}. */
    boolean isQuarantined(Neighbor source) {
        return states.get(source) instanceof State state && state.quarantinedUntilNanos > scheduler.getNanoTime();
    }

    void postpone(Neighbor source, long delayNanos) {
        getState(source).availableAtNanos = scheduler.getNanoTime() + delayNanos;
    }

    void recordDelivery(Neighbor source) {
        if (states.get(source) instanceof State state) {
            state.falseListingCount = 0;
        }
    }

    /** Records that {@code source} alone listed a key and has no copy. Returns whether it is now quarantined. */
    boolean recordFalseListing(Neighbor source) {
        if (++getState(source).falseListingCount >= MAX_CONSECUTIVE_FALSE_LISTINGS) {
            quarantine(source);
        }
        return isQuarantined(source);
    }

    void quarantine(Neighbor source) {
        getState(source).quarantinedUntilNanos = scheduler.getNanoTime() + QUARANTINE_NANOS;
    }

    private State getState(Neighbor source) {
        return states.computeIfAbsent(source, _ -> new State());
    }
}
