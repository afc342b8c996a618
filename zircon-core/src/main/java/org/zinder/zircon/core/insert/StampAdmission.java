package org.zinder.zircon.core.insert;

import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.zinder.zircon.core.host.Cryptography;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Locations;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.StampedChunk;

/**
 * Decides whether an inserted chunk may take disk space. A retired stamp key may have leaked, so its stamps count only
 * with the proofs of two members that they hold the chunk already.
 */
public final class StampAdmission {
    /**
     * In mean gaps between nodes. The earlier holders of a key stay within it while the network grows twentyfold, and
     * two colluding members, who cannot choose their locations, are rarely within it of the same key.
     */
    private static final int MAX_HOLDER_DISTANCE = 256;

    private final Cryptography cryptography;
    private final IntSupplier networkSize;

    public StampAdmission(Cryptography cryptography, IntSupplier networkSize) {
        this.cryptography = cryptography;
        this.networkSize = networkSize;
    }

    public boolean admitsChunk(StampedChunk chunk) {
        return cryptography.verifyStamp(chunk.getKey(), chunk.stamp())
                || (countProvenHolders(chunk) == StampedChunk.POSSESSION_PROOF_COUNT
                        && cryptography.verifyRetiredStamp(chunk.getKey(), chunk.stamp()));
    }

    private long countProvenHolders(StampedChunk chunk) {
        return chunk.possessionProofs().stream()
                .flatMap(proof -> Stream.ofNullable(cryptography.verifyPossession(chunk.getKey(), proof)))
                .filter(holder -> isNear(holder, chunk.getKey()))
                .distinct()
                .count();
    }

    private boolean isNear(Member holder, ChunkKey key) {
        double ringShare = Locations.getDistance(holder.getLocation(), key.getLocation()) / Locations.RING_SIZE;
        return ringShare * networkSize.getAsInt() <= MAX_HOLDER_DISTANCE;
    }
}
