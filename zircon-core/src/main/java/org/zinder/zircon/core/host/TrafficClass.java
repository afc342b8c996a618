package org.zinder.zircon.core.host;

/** Uplink priorities, highest first. */
public enum TrafficClass {
    CONTROL,
    FETCH,
    INSERT,
    REPAIR
}
