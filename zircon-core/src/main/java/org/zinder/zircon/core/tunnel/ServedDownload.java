package org.zinder.zircon.core.tunnel;

import java.util.IntSummaryStatistics;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.KeyPath;
import org.zinder.zircon.core.model.Padding;

/** Estimates the size of a download from the slots that one of its exits reads in its first root or index block. */
final class ServedDownload {
    private final IntSummaryStatistics slotIndexes = new IntSummaryStatistics();
    private @Nullable KeyPath parent;
    private boolean parentIsRoot;

    /**
     * Counts a chunk that was found, so a reader causes no more decoy chunks than she fetches, on average. Decoys are
     * ignored, so that they cause no further decoys.
     */
    void addPath(KeyPath path) {
        if (path.findParent() instanceof KeyPath pathParent && !path.baseKey().equals(Padding.KEY)) {
            if (isEmpty()) {
                parent = pathParent;
                parentIsRoot = pathParent.slots().isEmpty();
            }
            if (pathParent.equals(parent)) {
                slotIndexes.accept(path.slots().getLast().index());
            }
        }
    }

    /** No key outlives its requests ({@code no-traces}). An estimate that is not empty is final afterwards. */
    void clearParent() {
        parent = null;
    }

    boolean isEmpty() {
        return slotIndexes.getCount() == 0;
    }

    /** A reader interleaves chunks over her tunnels, so a range ends half a gap beyond one tunnel's slots on average. */
    int estimateChunkCount() {
        double halfGap = (slotIndexes.getMax() - slotIndexes.getMin()) / (2.0 * slotIndexes.getCount());
        double firstIndex = parentIsRoot ? 0 : slotIndexes.getMin() - halfGap;
        return (int) Math.round(slotIndexes.getMax() + halfGap + 1 - firstIndex);
    }

    /** The shares of all exits of a download add up to about 1. */
    double estimateShare() {
        return (double) slotIndexes.getCount() / estimateChunkCount();
    }
}
