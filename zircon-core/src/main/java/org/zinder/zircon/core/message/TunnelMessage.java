package org.zinder.zircon.core.message;

import java.util.List;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.KeyPath;
import org.zinder.zircon.core.model.SignedChunk;

/** What a reader and an exit exchange. Relays see it only sealed and padded to one of four sizes. */
public sealed interface TunnelMessage {
    /** The padded plaintext size of all other messages. */
    int SMALL_SIZE_BYTES = 64;

    /** The padded size of a result with a signed chunk. */
    int MEDIUM_SIZE_BYTES = SignedChunk.RECORD_BYTES + 64;

    /** The padded plaintext size of a {@link FetchBatch}, which fits one packet. */
    int BATCH_SIZE_BYTES = 1000;

    /** The padded plaintext size of a message with a chunk. */
    int LARGE_SIZE_BYTES = Chunk.SIZE_BYTES + 128;

    int requestId();

    /** Stands for a message of a later version. An exit answers it with retry-later, and a reader ignores it. */
    record Unknown(int requestId) implements TunnelMessage {}

    /** A message that makes the exit send keys to nodes of {@code allowedColors}. */
    sealed interface Routed extends TunnelMessage {
        ColorSet allowedColors();
    }

    /** From the reader: route {@code operation} through {@code allowedColors}. */
    record Submit(int requestId, Operation.OnChunk operation, ColorSet allowedColors) implements Routed {}

    /** From the reader: fetch in bulk the chunks whose {@code paths} have one parent. Their ids count up from {@code requestId}. */
    record FetchBatch(int requestId, List<KeyPath> paths, ColorSet allowedColors) implements Routed {
        public static final int MAX_SIZE = 26;

        private boolean isSingleKey() {
            return paths.size() == 1 && paths.getFirst().slots().isEmpty();
        }
    }

    /** From the reader: send a {@link Receipt}. */
    record Probe(int requestId) implements TunnelMessage {}

    /** From the exit: the request arrived. */
    record Receipt(int requestId) implements TunnelMessage {}

    /** From the exit: the outcome of one operation, which is a fetch result or a replica count. */
    record Result(int requestId, Answer answer) implements TunnelMessage {}

    default int getPaddedSizeBytes() {
        if (this instanceof Result(var _, FetchResult.Found(SignedChunk _))) {
            return MEDIUM_SIZE_BYTES;
        }
        boolean hasChunk = (this instanceof Submit submit && submit.operation() instanceof Operation.Insert)
                || (this instanceof Result result && result.answer() instanceof FetchResult.Found);
        return hasChunk
                ? LARGE_SIZE_BYTES
                : this instanceof FetchBatch batch && !batch.isSingleKey() ? BATCH_SIZE_BYTES : SMALL_SIZE_BYTES;
    }
}
