package org.zinder.zircon.testbed.simulation;

/** Which packets a partition drops, as seen from the cut-off nodes. */
public enum PartitionDirection {
    BOTH,
    /** They hear nothing from the others, who still hear them. */
    INBOUND,
    /** They hear the others, who hear nothing from them. */
    OUTBOUND
}
