package org.zinder.zircon.core.repair;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.ChunkKey;

/** Applies an asynchronous action to the stored keys of an arc, a batch at a time. */
final class KeySweep {
    private final RepairContext context;
    private final int batchSize;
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

    /**
     * Processes the next batch, from the cursor if that is in {@code arc} and otherwise from its start. Calls back with
     * whether the arc has more keys.
     */
    void runBatch(Arc arc, Consumer<Boolean> callback) {
        Arc remaining = arc.contains(cursor) ? Arc.between(cursor, arc.getEnd()) : arc;
        context.getStore().listKeys(remaining, batchSize, keys -> {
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
