package org.zinder.zircon.core.transfer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.file.Stripe;
import org.zinder.zircon.core.file.TreeDecoder;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

/** Computes the missing chunks of a stripe together, on first use, so that the node's thread need not. */
final class Recovery {
    private final TreeDecoder decoder;
    private final Stripe stripe;
    private final SequencedMap<Integer, Chunk> chunks;
    private final SequencedMap<Integer, ChunkKey> missingKeys;
    private final List<Integer> missingIndexes;
    private @Nullable List<Chunk> recoveredChunks;

    Recovery(
            TreeDecoder decoder,
            Stripe stripe,
            SequencedMap<Integer, Chunk> receivedChunks,
            SequencedMap<Integer, ChunkKey> missingKeys) {
        this.decoder = decoder;
        this.stripe = stripe;
        this.missingKeys = missingKeys;
        this.missingIndexes = List.copyOf(missingKeys.keySet());
        this.chunks = new LinkedHashMap<>(receivedChunks);
        while (chunks.size() > stripe.dataCount()) {
            chunks.pollLastEntry();
        }
    }

    /** Only one thread may call this. */
    Chunk getChunk(int index) {
        if (recoveredChunks == null) {
            recoveredChunks = decoder.recoverChunks(stripe, chunks, missingKeys);
        }
        return recoveredChunks.get(missingIndexes.indexOf(index));
    }
}
