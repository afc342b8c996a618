package org.zinder.zircon.core.host;

import java.net.InetSocketAddress;
import java.util.List;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.Seed;

/**
 * What a node takes from its invite.
 *
 * @param addedSeeds further seeds from the user, which no bulletin replaces
 * @param replicaCount k, the number of durable copies of each chunk; a multiple of {@link Color#COUNT}
 * @param pathCacheBytes the memory for chunks that passed through this node as a greedy hop
 */
public record NodeSettings(
        Member self,
        List<Seed> seeds,
        List<InetSocketAddress> addedSeeds,
        int replicaCount,
        long pathCacheBytes,
        RepairPolicy repairPolicy) {
    public static final long DEFAULT_PATH_CACHE_BYTES = 8 * 1024 * 1024;

    public NodeSettings(Member self, List<Seed> seeds, int replicaCount) {
        this(self, seeds, List.of(), replicaCount, DEFAULT_PATH_CACHE_BYTES, RepairPolicy.LAZY);
    }

    public NodeSettings withAddedSeeds(List<InetSocketAddress> addresses) {
        return new NodeSettings(self, seeds, addresses, replicaCount, pathCacheBytes, repairPolicy);
    }

    public NodeSettings withPathCacheBytes(long sizeBytes) {
        return new NodeSettings(self, seeds, addedSeeds, replicaCount, sizeBytes, repairPolicy);
    }

    public NodeSettings withRepairPolicy(RepairPolicy policy) {
        return new NodeSettings(self, seeds, addedSeeds, replicaCount, pathCacheBytes, policy);
    }
}
