package org.zinder.zircon.core.file;

import java.util.ArrayList;
import java.util.List;
import org.zinder.zircon.core.model.Chunk;

/** Recovers chunks from parity. */
public final class StripeDecoder {
    private StripeDecoder() {}

    /** The chunk at {@code index}, which has arrived or lies in the range of a complete fetch. */
    public static Chunk getOrRecoverChunk(StripeFetch fetch, int index) {
        Chunk receivedChunk = fetch.getChunk(index);
        if (receivedChunk != null) {
            return receivedChunk;
        }
        int[] shardIndexes = new int[fetch.getStripe().dataCount()];
        List<byte[]> shards = new ArrayList<>();
        for (int shardIndex = 0; shards.size() < shardIndexes.length; shardIndex++) {
            Chunk shard = fetch.getChunk(shardIndex);
            if (shard != null) {
                shardIndexes[shards.size()] = shardIndex;
                shards.add(shard.getBytes());
            }
        }
        Chunk chunk = Chunk.of(ReedSolomon.interpolate(shardIndexes, shards, index));
        // Without this check a publisher could show different content depending on which chunks arrive first.
        MalformedContentException.require(
                chunk.getKey().equals(fetch.getStripe().keys().get(index)), "a parity chunk contradicts its stripe");
        return chunk;
    }
}
