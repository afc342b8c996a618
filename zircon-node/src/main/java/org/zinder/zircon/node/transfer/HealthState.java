package org.zinder.zircon.node.transfer;

/** Whether content can be read, from best to worst. */
public enum HealthState {
    /** Every chunk has a copy. */
    INTACT,
    /** Some chunks have no copy, and parity replaces them. */
    RECOVERABLE,
    /** Some counts timed out, so the state is not known. */
    UNKNOWN,
    /** More chunks of a stripe have no copy than its parity replaces. */
    LOST;

    HealthState combine(HealthState other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
