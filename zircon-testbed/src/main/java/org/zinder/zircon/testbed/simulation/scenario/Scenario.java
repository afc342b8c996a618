package org.zinder.zircon.testbed.simulation.scenario;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.testbed.load.RequestKind;

/** What happens on top of churn and load. */
public enum Scenario {
    STEADY(Fault.NONE, null),
    FIFTH_AT_ONCE(Fault.CRASH_AT_ONCE, null),
    FIFTH_AFTERNOON(Fault.CRASH_GRADUALLY, null),
    PARTITION(Fault.PARTITION_BY_SITE, null),
    PARTITION_RANDOM(Fault.PARTITION_RANDOM, null),
    PARTITION_ONE_WAY(Fault.PARTITION_ONE_WAY, null),
    PARTITION_LONG(Fault.PARTITION_LONG, null),
    PARTITION_GRADUAL(Fault.PARTITION_GRADUAL, null),
    PARTITION_SHRINKING(Fault.PARTITION_SHRINKING, null),
    DAY_NIGHT(Fault.DAILY_CYCLE, null),
    REVOCATION(Fault.REVOCATION, null),
    FLASH_CROWD(Fault.NONE, RequestKind.HOT_DOCUMENT),
    FLASH_CROWD_FIFTH(Fault.CRASH_AT_ONCE, RequestKind.HOT_DOCUMENT),
    HOT_CHUNK(Fault.NONE, RequestKind.HOT_CHUNK),
    HOT_ABSENT_KEY(Fault.NONE, RequestKind.HOT_ABSENT_KEY);

    final Fault fault;
    final @Nullable RequestKind crowdKind;

    Scenario(Fault fault, @Nullable RequestKind crowdKind) {
        this.fault = fault;
        this.crowdKind = crowdKind;
    }

    /** The name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** What happens to the running nodes. Crashes and partitions affect a fifth of them. */
    enum Fault {
        NONE,
        CRASH_AT_ONCE,
        CRASH_GRADUALLY,
        PARTITION_BY_SITE,
        PARTITION_RANDOM,
        PARTITION_ONE_WAY,
        /** The fifth includes the nodes that return or arrive later. */
        PARTITION_LONG,
        /** The same, but the fifth leaves the others one node at a time. */
        PARTITION_GRADUAL,
        /** The same, but the others leave the fifth, which therefore sees a gradual decline. */
        PARTITION_SHRINKING,
        /** Half as many nodes are online at night as by day. */
        DAILY_CYCLE,
        /** A bulletin revokes a node and replaces the stamp key. */
        REVOCATION;

        boolean isLongPartition() {
            return this == PARTITION_LONG || this == PARTITION_GRADUAL || this == PARTITION_SHRINKING;
        }
    }
}
