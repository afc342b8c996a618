package org.zinder.zircon.testbed.history;

import java.util.Locale;

/** A fault and its recovery. Each leaves as many nodes running as it found, so scenarios can follow each other. */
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
    REPLACE_ALL;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
