package org.zinder.zircon.core.request;

import java.util.function.BiPredicate;
import java.util.function.Function;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.ColorSet;

/**
 * What to send and where.
 *
 * @param operation creates the operation when it is sent, by which time a new reader knows her color
 * @param colors the colors that may see the key; the node's own is always left out
 * @param isFinal whether an answer for a key ends the request; any other causes a retry
 */
public record RequestPlan(
        Kind kind,
        PendingKey key,
        Function<ChunkKey, Operation.OnChunk> operation,
        Path path,
        ColorSet colors,
        BiPredicate<ChunkKey, Answer> isFinal) {
    /** Selects the flow control and the timeouts. */
    public enum Kind {
        FETCH,
        INSERT,
        COUNT
    }

    /** Which nodes may take part in a request. */
    public enum Path {
        /** Any exit, and greedy hops of the plan's colors. */
        ANY_EXIT,
        /** The exit and the greedy hops have the plan's colors. This confirms an earlier answer, and skips the queue. */
        WITHIN_COLORS,
        /** The greedy hops have the color of the exit, which leaves two colors for a confirmation. */
        EXIT_COLOR_ONLY
    }
}
