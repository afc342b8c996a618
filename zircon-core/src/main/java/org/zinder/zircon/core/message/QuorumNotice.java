package org.zinder.zircon.core.message;

import org.zinder.zircon.core.model.RosterPhase;

/**
 * How a ring node stands with its roster. It is sent to every linked ring node, and again when a field changes.
 *
 * @param epoch the sequence number of the latest node count that the sender has applied, or 0. Only an established
 *     sender names one from before its start.
 * @param level 0 if the sender lacks most of its roster, and otherwise one more than the level of most of its voters.
 *     A joining sender has 1 if it came from an upgrade or a stated node count, and otherwise 0.
 * @param sponsorDistance 0 with the quorum, and otherwise one more than that of the sender's second nearest sponsor
 * @param isStateUnsaved whether the sender's saves fail or block, so that a restart would give it an outdated roster
 */
public record QuorumNotice(RosterPhase phase, int epoch, int level, int sponsorDistance, boolean isStateUnsaved)
        implements Message {
    /** The highest {@code level}, which is the quorum. */
    public static final int QUORUM_LEVEL = 8;

    /** The {@code sponsorDistance} of a node that sponsors nobody. */
    public static final int NO_SPONSOR_DISTANCE = 4;

    public QuorumNotice(RosterPhase phase, int epoch, int level, int sponsorDistance) {
        this(phase, epoch, level, sponsorDistance, false);
    }

    /** Whether the sender knows that the network has rosters. */
    public boolean hasHistory() {
        return phase == RosterPhase.JOINING || phase == RosterPhase.ESTABLISHED;
    }

    /** Whether the sender has a history, or is a founder that already stores chunks. */
    public boolean provesExistingNetwork() {
        return hasHistory() || level > 0;
    }
}
