package org.zinder.zircon.core.client;

import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.SignedChunk;

/**
 * Combines the answers to a fetch of a series key that was sent over paths of disjoint colors. One liar can withhold the
 * newest chunk on its own path only, so the newer of any two conclusive answers is right ({@code no-false-not-found}).
 * A third path makes up for one that is slow or refuses, and for two colors that a partial partition has misled.
 */
final class SeriesQuorum {
    private static final int REQUIRED_COUNT = 2;

    private int pendingCount;
    private int conclusiveCount;
    private @Nullable SignedChunk newest;

    SeriesQuorum(int pathCount) {
        this.pendingCount = pathCount;
    }

    /** Takes the final answer of one path, whose chunk matches the key. */
    void addAnswer(Answer answer) {
        pendingCount--;
        if (answer instanceof FetchResult.Found(SignedChunk chunk)) {
            conclusiveCount++;
            newest = newest == null || chunk.getVersion() > newest.getVersion() ? chunk : newest;
        } else if (answer instanceof FetchResult.NotFound) {
            conclusiveCount++;
        }
    }

    boolean hasPendingPath() {
        return pendingCount > 0;
    }

    /** The result of the answers so far, or null if undecided. */
    @Nullable
    FetchResult findResult() {
        if (conclusiveCount >= REQUIRED_COUNT) {
            return newest == null ? FetchResult.NOT_FOUND : new FetchResult.Found(newest);
        }
        return conclusiveCount + pendingCount < REQUIRED_COUNT ? FetchResult.RETRY_LATER : null;
    }
}
