package org.zinder.zircon.core.membership;

import java.util.List;
import java.util.stream.Stream;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.Seed;
import org.zinder.zircon.core.model.SizeHistory;
import org.zinder.zircon.core.model.TrustPolicy;

/**
 * All that the authority has changed since it created the network. A bulletin replaces every earlier one, so a node
 * needs only the newest.
 *
 * @param sequence grows with each signed bulletin, from 1
 * @param statedSize the last node count that the authority stated. Later bulletins repeat it with the same epoch.
 * @param seeds replace the seeds of every invite, unless the list is empty
 */
public record Bulletin(
        int sequence, SizeHistory statedSize, RevocationList revocations, List<Opaque> stampKeys, List<Seed> seeds)
        implements TrustPolicy {
    /** The state of a network without a bulletin. */
    public static final Bulletin INITIAL =
            new Bulletin(0, SizeHistory.UNKNOWN, RevocationList.EMPTY, List.of(), List.of());

    private static final int MIN_NODE_COUNT = 16;
    private static final int MAX_NODE_COUNT = 1_000_000;

    /** The same content with the next sequence number. Call it before the {@code with} methods. */
    public Bulletin createSuccessor() {
        return new Bulletin(Math.incrementExact(sequence), statedSize, revocations, stampKeys, seeds);
    }

    public Bulletin withNodeCount(int nodeCount) {
        if (nodeCount < MIN_NODE_COUNT || nodeCount > MAX_NODE_COUNT) {
            throw new IllegalArgumentException("the node count must be between " + MIN_NODE_COUNT + " and "
                    + MAX_NODE_COUNT + ", got " + nodeCount);
        }
        return new Bulletin(sequence, SizeHistory.of(sequence, nodeCount), revocations, stampKeys, seeds);
    }

    public Bulletin withRevocation(NodeId id) {
        return new Bulletin(sequence, statedSize, revocations.with(id), stampKeys, seeds);
    }

    /** Makes {@code publicKey} the current stamp key, and retires the previous one. */
    public Bulletin withStampKey(Opaque publicKey) {
        List<Opaque> keys =
                Stream.concat(stampKeys.stream(), Stream.of(publicKey)).toList();
        return new Bulletin(sequence, statedSize, revocations, keys, seeds);
    }

    public Bulletin withSeeds(List<Seed> currentSeeds) {
        return new Bulletin(sequence, statedSize, revocations, stampKeys, List.copyOf(currentSeeds));
    }

    @Override
    public boolean isRevoked(NodeId id) {
        return revocations.contains(id);
    }

    /** Whether this keeps all revocations and stamp keys of {@code earlier}. An authority's old backup may lack some. */
    boolean isExtensionOf(Bulletin earlier) {
        return revocations.containsAll(earlier.revocations) && stampKeys.containsAll(earlier.stampKeys);
    }
}
