package org.zinder.zircon.core.host;

/** Uplink priorities, highest first. */
public enum TrafficClass {
    CONTROL,
    FETCH,
    INSERT,
    REPAIR;

    /** While fetches and inserts both wait, inserts get one turn in this many, so that no peer's fetches starve them. */
    public static final int TURNS_PER_INSERT_TURN = 8;
}
