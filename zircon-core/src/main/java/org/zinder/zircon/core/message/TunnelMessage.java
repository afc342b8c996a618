package org.zinder.zircon.core.message;

import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.SignedChunk;

/** What a reader and an exit exchange. Relays see it only sealed and padded to one of three sizes. */
public sealed interface TunnelMessage {
    /** The padded plaintext size of a message without a chunk. */
    int SMALL_SIZE_BYTES = 64;

    /** The padded size of a result with a signed chunk. */
    int MEDIUM_SIZE_BYTES = SignedChunk.RECORD_BYTES + 64;

    /** The padded plaintext size of a message with a chunk. */
    int LARGE_SIZE_BYTES = Chunk.SIZE_BYTES + 128;

    int requestId();

    /** Stands for a message of a later version. An exit answers it with retry-later, and a reader ignores it. */
    record Unknown(int requestId) implements TunnelMessage {}

    /** From the reader: route {@code operation} through {@code allowedColors}. */
    record Submit(int requestId, Operation.OnChunk operation, ColorSet allowedColors) implements TunnelMessage {}

    /** From the reader: send a {@link Receipt}. */
    record Probe(int requestId) implements TunnelMessage {}

    /** From the exit: the {@link Submit} or {@link Probe} arrived. */
    record Receipt(int requestId) implements TunnelMessage {}

    /** From the exit: the outcome of a {@link Submit}, which is a fetch result or a replica count. */
    record Result(int requestId, Answer answer) implements TunnelMessage {}

    default int getPaddedSizeBytes() {
        if (this instanceof Result(var _, FetchResult.Found(SignedChunk _))) {
            return MEDIUM_SIZE_BYTES;
        }
        boolean hasChunk = (this instanceof Submit submit && submit.operation() instanceof Operation.Insert)
                || (this instanceof Result result && result.answer() instanceof FetchResult.Found);
        return hasChunk ? LARGE_SIZE_BYTES : SMALL_SIZE_BYTES;
    }
}
