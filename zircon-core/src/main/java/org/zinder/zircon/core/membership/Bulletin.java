package org.zinder.zircon.core.membership;

import java.util.List;
import java.util.stream.Stream;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.Seed;
import org.zinder.zircon.core.model.SizeHistory;
import org.zinder.zircon.core.model.TrustPolicy;

/**
 * All that the authority has changed since it created the network. A bulletin replaces those that it {@linkplain
 * #supersedes supersedes}.
 *
 * @param sequence grows with each signed bulletin, from 1
 * @param statedSize the last node count that the authority stated. Later bulletins repeat it with the same epoch.
 * @param stampKeySalt from which the authority derives the last stamp key, or 0 if it derives it from its index
 * @param seeds replace the seeds of every invite, unless the list is empty
 */
public record Bulletin(
        int sequence,
        SizeHistory statedSize,
        RevocationList revocations,
        List<Opaque> stampKeys,
        long stampKeySalt,
        List<Seed> seeds,
        SettingsHistory history)
        implements TrustPolicy {
    /** The state of a network without a bulletin. */
    public static final Bulletin INITIAL = new Bulletin(
            0, SizeHistory.UNKNOWN, RevocationList.EMPTY, List.of(), 0, List.of(), new SettingsHistory(0, List.of()));

    private static final int MIN_NODE_COUNT = 16;
    private static final int MAX_NODE_COUNT = 1_000_000;

    /** The same content with the next sequence number. Call it before the {@code with} methods. */
    public Bulletin createSuccessor() {
        return new Bulletin(
                Math.incrementExact(sequence), statedSize, revocations, stampKeys, stampKeySalt, seeds, history);
    }

    public Bulletin withNodeCount(int nodeCount) {
        if (nodeCount < MIN_NODE_COUNT || nodeCount > MAX_NODE_COUNT) {
            throw new IllegalArgumentException("the node count must be between " + MIN_NODE_COUNT + " and "
                    + MAX_NODE_COUNT + ", got " + nodeCount);
        }
        return new Bulletin(
                sequence,
                SizeHistory.of(sequence, nodeCount),
                revocations,
                stampKeys,
                stampKeySalt,
                seeds,
                history.withChange(sequence, nodeCount));
    }

    public Bulletin withRevocation(NodeId id) {
        return new Bulletin(sequence, statedSize, revocations.with(id), stampKeys, stampKeySalt, seeds, history);
    }

    /** Makes {@code publicKey} the current stamp key, and retires the previous one. */
    public Bulletin withStampKey(Opaque publicKey, long salt) {
        List<Opaque> keys =
                Stream.concat(stampKeys.stream(), Stream.of(publicKey)).toList();
        return new Bulletin(sequence, statedSize, revocations, keys, salt, seeds, history);
    }

    /** Lists the seeds with which the network was created, if no bulletin has any yet. That is no change of settings. */
    public Bulletin withInitialSeeds(List<Seed> initialSeeds) {
        return seeds.isEmpty()
                ? new Bulletin(
                        sequence, statedSize, revocations, stampKeys, stampKeySalt, List.copyOf(initialSeeds), history)
                : this;
    }

    public Bulletin withSeeds(List<Seed> currentSeeds) {
        return currentSeeds.equals(seeds)
                ? this
                : new Bulletin(
                        sequence,
                        statedSize,
                        revocations,
                        stampKeys,
                        stampKeySalt,
                        List.copyOf(currentSeeds),
                        history.withChange(sequence, currentSeeds));
    }

    @Override
    public boolean isRevoked(NodeId id) {
        return revocations.contains(id);
    }

    /** Whether this is newer and has every change of {@code other}. An authority's old backup may lack some. */
    boolean supersedes(Bulletin other) {
        return sequence > other.sequence
                && revocations.containsAll(other.revocations)
                && stampKeys.containsAll(other.stampKeys)
                && history.containsAll(other.history);
    }
}
