package org.zinder.zircon.core.repair;

import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.ChunkKey;

/** Applies an asynchronous action to the stored keys of an arc, a batch at a time. */
final class KeySweep {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    private final RepairContext context;
    private int batchSize;
    private final BiConsumer<ChunkKey, Runnable> action;
    private long cursor;
    private int openCount;

    /** {@code action} runs its second argument when it has finished with the key. */
    KeySweep(RepairContext context, int batchSize, BiConsumer<ChunkKey, Runnable> action) {
        this.context = context;
        this.batchSize = batchSize;
        this.action = action;
    }

    void setCursor(long location) {
        cursor = location;
    }

    void setBatchSize(int size) {
        batchSize = size;
    }

    /** Advances the cursor by {@code distance}. Returns false if that passes the end of {@code arc}. */
    boolean trySkip(Arc arc, long distance) {
        boolean inside = Long.compareUnsigned(distance, arc.getEnd() - cursor) <= 0;
        cursor += distance;
        return inside;
    }

    /**
     * Processes the next batch, from the cursor if that is in {@code arc} and otherwise from its start. Calls back with
     * whether the arc has more keys. A failed listing looks like the end of the arc, so it is retried.
     */
    void runBatch(Arc arc, Consumer<Boolean> callback) {
        Arc remaining = arc.contains(cursor) ? Arc.between(cursor, arc.getEnd()) : arc;
        long faultCount = context.getStore().getFaultCount();
        context.getStore().listKeys(remaining, batchSize, keys -> {
            if (keys.isEmpty() && context.getStore().getFaultCount() != faultCount) {
                context.host().scheduler().schedule(RETRY_DELAY, () -> runBatch(arc, callback));
                return;
            }
            boolean hasMore = keys.size() == batchSize && keys.getLast().getLocation() != arc.getEnd();
            cursor = hasMore ? keys.getLast().getLocation() + 1 : arc.start();
            openCount = keys.size() + 1;
            Runnable completion = () -> {
                if (--openCount == 0) {
                    callback.accept(hasMore);
                }
            };
            keys.forEach(key -> action.accept(key, completion));
            completion.run();
        });
    }
}
