package org.zinder.zircon.core.membership;

import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.SizeHistory;

/**
 * All that the authority has changed since it created the network. A bulletin replaces every earlier one, so a node
 * needs only the newest.
 *
 * @param sequence grows with each signed bulletin, from 1
 * @param statedSize the last node count that the authority stated. Later bulletins repeat it with the same epoch.
 */
public record Bulletin(int sequence, SizeHistory statedSize, RevocationList revocations) {
    /** The state of a network without a bulletin. */
    public static final Bulletin INITIAL = new Bulletin(0, SizeHistory.UNKNOWN, RevocationList.EMPTY);

    private static final int MIN_NODE_COUNT = 16;
    private static final int MAX_NODE_COUNT = 1_000_000;

    /** The same content with the next sequence number. Call it before the {@code with} methods. */
    public Bulletin createSuccessor() {
        return new Bulletin(Math.incrementExact(sequence), statedSize, revocations);
    }

    public Bulletin withNodeCount(int nodeCount) {
        if (nodeCount < MIN_NODE_COUNT || nodeCount > MAX_NODE_COUNT) {
            throw new IllegalArgumentException("the node count must be between " + MIN_NODE_COUNT + " and "
                    + MAX_NODE_COUNT + ", got " + nodeCount);
        }
        return new Bulletin(sequence, SizeHistory.of(sequence, nodeCount), revocations);
    }

    public Bulletin withRevocation(NodeId id) {
        return new Bulletin(sequence, statedSize, revocations.with(id));
    }
}
