package org.zinder.zircon.core.repair;

import java.time.Duration;
import java.util.List;
import org.zinder.zircon.core.host.ChunkStore;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.message.StorageNotice;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.KeySummary;
import org.zinder.zircon.core.placement.Extent;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.support.Alarm;
import org.zinder.zircon.core.support.Backoff;

/** Narrows the advertised radius when the store fills up or fails, so that the next closest nodes take over. */
final class RangeController {
    /** At this fill level the node narrows its range and starts to evict. */
    static final double FULL_LEVEL = 0.95;

    /** The share of the capacity that the keys inside the radius take after a change, and the limits that cause one. */
    private static final double TARGET_SHARE = 0.85;

    private static final double NARROWING_SHARE = 0.88;
    private static final double WIDENING_SHARE = 0.75;
    private static final double MAX_WIDENING_FACTOR = 2;
    private static final long MIN_WIDENED_RADIUS = 1L << 40;
    private static final int PART_COUNT = 128;
    private static final int MAX_CONSECUTIVE_WRITE_FAILURES = 8;
    private static final Duration ADJUST_DELAY = Duration.ofSeconds(1);

    private final RepairContext context;
    private final Runnable adjustListener;
    private final Alarm adjustAlarm;
    private final Backoff suspensionBackoff;
    private long radius = NeighborView.UNLIMITED_RADIUS;
    private int writeFailureCount;
    private boolean suspended;
    private boolean adjusting;

    /** {@code adjustListener} runs after the radius was checked, whether or not it changed. */
    RangeController(RepairContext context, Runnable adjustListener) {
        this.context = context;
        this.adjustListener = adjustListener;
        this.adjustAlarm = context.createAlarm(this::adjustRadius);
        this.suspensionBackoff = new Backoff(
                Duration.ofSeconds(10), Duration.ofMinutes(10), context.host().random());
    }

    void onWriteFinished(ChunkKey key, boolean written) {
        ChunkStore store = context.getStore();
        boolean hasSpace = store.getUsedBytes() + store.getCostBytes(key) <= store.getCapacityBytes();
        if (written) {
            writeFailureCount = 0;
            suspensionBackoff.reset();
        } else if (hasSpace && ++writeFailureCount >= MAX_CONSECUTIVE_WRITE_FAILURES && !suspended) {
            suspendRange();
        }
        if (!hasSpace || context.getFillLevel() >= FULL_LEVEL) {
            adjustAlarm.runWithin(ADJUST_DELAY);
        }
    }

    /** Whether the store is too full for its range. A small store may have no room for a chunk below the level. */
    boolean isFull() {
        return context.getFillLevel() >= FULL_LEVEL
                || context.getStore().getCapacityBytes() - context.getStore().getUsedBytes() < getMeanCostBytes();
    }

    void adjustRadius() {
        if (adjusting || (!isFull() && radius == NeighborView.UNLIMITED_RADIUS)) {
            return;
        }
        adjusting = true;
        Extent near = context.getView().getNearExtent();
        long nearRadius = Math.max(near.counterclockwise(), near.clockwise());
        long measuredRadius = Math.min(radius, nearRadius);
        Arc arc = new Arc(context.getView().getSelf().getLocation() - measuredRadius, 2 * measuredRadius);
        context.getStore().summarize(arc, PART_COUNT, parts -> {
            adjusting = false;
            double targetCount = TARGET_SHARE * context.getStore().getCapacityBytes() / getMeanCostBytes();
            double share =
                    targetCount < 1 ? 1 : TARGET_SHARE * KeySummary.sum(parts).count() / targetCount;
            if (share > NARROWING_SHARE && isFull()) {
                radius = (long) (measuredRadius * findCentralFraction(parts, targetCount));
            } else if (share < WIDENING_SHARE && !isFull()) {
                double widened =
                        Math.max(MIN_WIDENED_RADIUS, radius * Math.min(MAX_WIDENING_FACTOR, TARGET_SHARE / share));
                radius = widened >= nearRadius || share == 0 ? NeighborView.UNLIMITED_RADIUS : (long) widened;
            }
            advertiseRadius();
        });
    }

    /** The fraction of the arc, around its center, that holds {@code targetCount} keys. */
    private static double findCentralFraction(List<KeySummary> parts, double targetCount) {
        int halfCount = parts.size() / 2;
        double remainingCount = targetCount;
        for (int step = 0; step < halfCount; step++) {
            int count = parts.get(halfCount + step).count()
                    + parts.get(halfCount - 1 - step).count();
            if (count >= remainingCount) {
                return (step + remainingCount / Math.max(1, count)) / halfCount;
            }
            remainingCount -= count;
        }
        return 1;
    }

    private double getMeanCostBytes() {
        ChunkStore store = context.getStore();
        return store.getChunkCount() == 0 ? Chunk.SIZE_BYTES : (double) store.getUsedBytes() / store.getChunkCount();
    }

    /** Otherwise the neighbors would wait indefinitely for this node to pull its share. */
    private void suspendRange() {
        suspended = true;
        advertiseRadius();
        context.host().scheduler().schedule(suspensionBackoff.nextDelay(), () -> {
            suspended = false;
            advertiseRadius();
        });
    }

    private void advertiseRadius() {
        NeighborView view = context.getView();
        long advertised = suspended ? 0 : radius;
        if (context.views().setRadius(view.getSelf(), advertised)) {
            StorageNotice notice = new StorageNotice.Range(advertised);
            view.getNeighbors().forEach(neighbor -> neighbor.send(notice, TrafficClass.CONTROL));
        }
        adjustListener.run();
    }
}
