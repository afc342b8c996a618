package org.zinder.zircon.core.insert;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.zinder.zircon.core.host.Cryptography;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Locations;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.StampedChunk;

/**
 * Decides whether an inserted chunk may take disk space. A retired stamp key may have leaked, so its stamps count only
 * if two members claim to hold the chunk already, each by a proof of possession or by listing it to this node.
 */
public final class StampAdmission {
    /**
     * In mean gaps between nodes. The earlier holders of a key stay within it while the network grows twentyfold, and
     * two colluding members, who cannot choose their locations, are rarely within it of the same key.
     */
    private static final int MAX_HOLDER_DISTANCE = 256;

    /** Keys share the slots, so a lost proof is only sent again by the next handoff. */
    private static final int PROOF_SLOT_COUNT = 4096;

    private final Cryptography cryptography;
    private final IntSupplier networkSize;
    private final Function<ChunkKey, List<Member>> listedHolders;
    private final Map<Integer, Opaque> singleProofsBySlot = new HashMap<>(0);

    public StampAdmission(
            Cryptography cryptography, IntSupplier networkSize, Function<ChunkKey, List<Member>> listedHolders) {
        this.cryptography = cryptography;
        this.networkSize = networkSize;
        this.listedHolders = listedHolders;
    }

    public boolean admitsChunk(StampedChunk chunk) {
        return cryptography.verifyStamp(chunk.getKey(), chunk.stamp())
                || (countHolders(chunk) >= StampedChunk.POSSESSION_PROOF_COUNT
                        && cryptography.verifyRetiredStamp(chunk.getKey(), chunk.stamp()));
    }

    /**
     * Two distant holders may have no link to each other, so each hands the chunk off with its own proof. This keeps the
     * first proof, and adds it to the chunk of the second holder.
     */
    public StampedChunk combineProofs(StampedChunk chunk) {
        ChunkKey key = chunk.getKey();
        if (chunk.possessionProofs().size() != 1) {
            return chunk;
        }
        Opaque proof = chunk.possessionProofs().getFirst();
        if (!(cryptography.verifyPossession(key, proof) instanceof Member signer && isNear(signer, key))) {
            return chunk;
        }
        int slot = Math.floorMod(key.hashCode(), PROOF_SLOT_COUNT);
        if (singleProofsBySlot.get(slot) instanceof Opaque earlier
                && cryptography.verifyPossession(key, earlier) instanceof Member earlierSigner
                && !earlierSigner.equals(signer)) {
            return new StampedChunk(chunk.chunk(), chunk.stamp(), List.of(earlier, proof));
        }
        singleProofsBySlot.put(slot, proof);
        return chunk;
    }

    private long countHolders(StampedChunk chunk) {
        Stream<Member> signers = chunk.possessionProofs().stream()
                .flatMap(proof -> Stream.ofNullable(cryptography.verifyPossession(chunk.getKey(), proof)));
        return Stream.concat(signers, listedHolders.apply(chunk.getKey()).stream())
                .filter(holder -> isNear(holder, chunk.getKey()))
                .distinct()
                .count();
    }

    private boolean isNear(Member holder, ChunkKey key) {
        double ringShare = Locations.getDistance(holder.getLocation(), key.getLocation()) / Locations.RING_SIZE;
        return ringShare * networkSize.getAsInt() <= MAX_HOLDER_DISTANCE;
    }
}
