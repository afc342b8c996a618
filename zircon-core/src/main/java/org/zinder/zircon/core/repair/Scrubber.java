package org.zinder.zircon.core.repair;

import java.time.Duration;
import org.zinder.zircon.core.model.Arc;

/** Reads every stored chunk about once a month. The store verifies what it reads, and drops a corrupt chunk. */
final class Scrubber {
    private static final Duration FULL_PASS_DURATION = Duration.ofDays(30);
    private static final int BATCH_SIZE = 2;

    private final RepairContext context;
    private final KeySweep sweep;
    private boolean started;
    private boolean active;

    Scrubber(RepairContext context) {
        this.context = context;
        this.sweep = new KeySweep(
                context, BATCH_SIZE, (key, completion) -> context.getStore().read(key, _ -> completion.run()));
    }

    /** Reads the share of the store that is due in {@code interval}. */
    void scrubChunks(Duration interval, Runnable callback) {
        if (active) {
            return;
        }
        active = true;
        if (!started) {
            // A random start in the node's range covers the store even if the node never runs for a whole pass.
            started = true;
            Arc arc = context.getView().toArc(context.getView().getRepairExtent());
            sweep.setCursor(arc.start()
                    + Math.unsignedMultiplyHigh(
                            arc.span(), context.host().random().nextLong()));
        }
        long dueCount = context.getStore().getChunkCount() / FULL_PASS_DURATION.dividedBy(interval);
        runBatches(dueCount / BATCH_SIZE + 1, callback);
    }

    private void runBatches(long batchCount, Runnable callback) {
        sweep.runBatch(Arc.WHOLE_RING, _ -> {
            if (batchCount > 1) {
                runBatches(batchCount - 1, callback);
            } else {
                active = false;
                callback.run();
            }
        });
    }
}
