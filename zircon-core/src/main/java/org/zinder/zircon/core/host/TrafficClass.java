package org.zinder.zircon.core.host;

/** Uplink priorities, highest first. */
public enum TrafficClass {
    CONTROL,
    FETCH,
    INSERT,
    REPAIR;

    /** While they wait, inserts and repair each get one turn in this many, so that no higher class starves them. */
    public static final int TURNS_PER_GUARANTEED_TURN = 8;
}
