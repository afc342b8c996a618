package org.zinder.zircon.core.host;

/** When and how fast a node copies chunks. Only the testbed selects a policy; journal/repair.md compares them. */
public enum RepairPolicy {
    /** Displaced copies count toward the replica count, so only a departure causes copying. The production policy. */
    LAZY,
    /** Every member of a replica set holds the chunk. Saves some fetches a hop, but exceeds the traffic goals. */
    EAGER,
    /** Eager, without pacing or a grace period. It is the control in experiments and saturates uplinks. */
    NAIVE
}
