package org.zinder.zircon.testbed.history;

import java.util.List;
import java.util.Locale;

/** A fault and its recovery. Scenarios can follow each other. */
public enum Scenario {
    /** Kills a fifth at once, and later restarts them with their old disks. */
    KILL_FIFTH,
    /** Sends SIGSTOP to a fifth, and later SIGCONT. */
    PAUSE_FIFTH,
    /** Cuts a fifth off from the others, and later heals the partition. */
    PARTITION_FIFTH,
    /** Restarts a fifth with empty disks. */
    WIPE_FIFTH,
    /** Kills all nodes right after an acknowledgement, and restarts them. */
    RESTART_ALL,
    /** Replaces every node by a new, empty one, a tenth in each step. */
    REPLACE_ALL,
    /** Starts as many new nodes as are running. */
    DOUBLE_NETWORK,
    /** Kills a fifth permanently, and waits for repair. */
    LOSE_FIFTH,
    /** Inserts chunks until half of the capacity is used. */
    FILL_HALF,
    /** Inserts chunks until the network refuses most of them. */
    FILL_ALL,
    /** Corrupts every copy of some chunks of one file, which is then checked and downloaded. */
    CORRUPT_FILE,
    /** Revokes a publisher and a reader, and gives the other nodes new invites. */
    REVOKE_INVITES;

    /** These suit any quota, and leave as many nodes running as they found. */
    public static List<Scenario> listDefaults() {
        return List.of(KILL_FIFTH, PAUSE_FIFTH, PARTITION_FIFTH, WIPE_FIFTH, RESTART_ALL, REPLACE_ALL);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
