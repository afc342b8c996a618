package org.zinder.zircon.core.repair;

import java.util.List;
import org.zinder.zircon.core.host.ChunkStore;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.RepairPolicy;
import org.zinder.zircon.core.insert.StampAdmission;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.StampedChunk;
import org.zinder.zircon.core.placement.NeighborClient;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.ViewTracker;
import org.zinder.zircon.core.support.Alarm;
import org.zinder.zircon.core.support.Counters;

/** What the parts of repair share. */
public record RepairContext(
        Host host,
        RepairPolicy policy,
        ViewTracker views,
        NeighborClient client,
        OperationRouter router,
        Counters counters) {
    ChunkStore getStore() {
        return host.chunkStore();
    }

    NeighborView getView() {
        return views.getView();
    }

    long getNanoTime() {
        return host.scheduler().getNanoTime();
    }

    Alarm createAlarm(Runnable task) {
        return new Alarm(host.scheduler(), task);
    }

    long drawLocation(Arc arc) {
        return arc.start() + Math.unsignedMultiplyHigh(arc.span(), host.random().nextLong());
    }

    /** Whether {@code copy} may be stored if only {@code holder} lists it. */
    boolean admitsSoleCopy(StampedChunk copy, Member holder) {
        return new StampAdmission(host.cryptography(), views::getNetworkSize, _ -> List.of(holder)).admitsChunk(copy);
    }

    /** The used share of the store's capacity. */
    double getFillLevel() {
        return (double) getStore().getUsedBytes() / Math.max(1, getStore().getCapacityBytes());
    }
}
