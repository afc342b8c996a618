package org.zinder.zircon.core.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.zinder.zircon.core.host.NodeSettings;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.link.Neighbor;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.ring.RingSlots;
import org.zinder.zircon.core.ring.RingView;

/** Keeps the current {@link NeighborView}, with the radii that nodes advertised, and detects a mass loss of neighbors. */
public final class ViewTracker {
    private static final long LOSS_WINDOW_NANOS = Duration.ofSeconds(30).toNanos();
    /** Twice the share that the network must survive. A cut-off fifth loses about 0.8. */
    private static final double MASS_LOSS_SHARE = 0.4;

    private static final int MIN_MASS_LOSS_COUNT = 4;
    /** Longer than the size test needs to react once the ring has formed again. */
    private static final long MASS_LOSS_HOLD_NANOS = Duration.ofSeconds(15).toNanos();

    private static final int MAX_REMEMBERED_LOSS_COUNT = 2 * NeighborView.FULL_NEIGHBOR_COUNT;
    private static final double SIGNIFICANT_SIZE_CHANGE = 1.5;

    private final Scheduler scheduler;
    private final NodeSettings settings;
    private final RingView ring;
    private final Map<NodeId, Long> limitedRadii = new HashMap<>(0);
    private final LinkedHashMap<NodeId, Long> lossNanosByNode = new LinkedHashMap<>(0);
    private NeighborView view;
    private int networkSize = 1;
    private long holdUntilNanos;

    public ViewTracker(Scheduler scheduler, NodeSettings settings, RingView ring) {
        this.scheduler = scheduler;
        this.settings = settings;
        this.ring = ring;
        this.view = new NeighborView(settings.self(), List.of(), limitedRadii, settings.replicaCount(), networkSize);
    }

    public NeighborView getView() {
        return view;
    }

    /** Whether this node is in the main part of the network, and so may deny keys, confirm inserts and evict. */
    public boolean isAuthoritative() {
        return ring.isOnRing() && ring.isNetworkIntact() && getRemainingHoldNanos() == 0;
    }

    /** The time for which a recent mass loss of neighbors still substitutes for the slower size test. */
    public long getRemainingHoldNanos() {
        return Math.max(0, holdUntilNanos - scheduler.getNanoTime());
    }

    /** The neighbors that were lost in the last 30 s and have not reconnected. */
    public long countRecentLosses() {
        long nowNanos = scheduler.getNanoTime();
        return lossNanosByNode.values().stream()
                .filter(lossNanos -> nowNanos - lossNanos <= LOSS_WINDOW_NANOS)
                .count();
    }

    /** Rebuilds the view if the ring has changed. Returns the colors that lost a neighbor other than to a closer one. */
    public ColorSet update() {
        List<Neighbor> neighbors = ring.isOnRing() ? ring.getNeighbors() : List.of();
        int size = ring.getNetworkSize();
        if (neighbors.equals(view.getNeighbors())
                && Math.max(size, networkSize) < SIGNIFICANT_SIZE_CHANGE * Math.min(size, networkSize)) {
            return new ColorSet(0);
        }
        networkSize = size;
        int lostColorBits = 0;
        for (Neighbor previous : view.getNeighbors()) {
            Member member = previous.getMember();
            if (!neighbors.contains(previous)) {
                limitedRadii.remove(member.id());
                if (RingSlots.isAmongNearest(settings.self().getLocation(), neighbors, member)) {
                    lostColorBits |= ColorSet.of(member.color()).bits();
                    lossNanosByNode.putLast(member.id(), scheduler.getNanoTime());
                }
            }
        }
        updateHold(neighbors, lostColorBits != 0);
        rebuildView(neighbors);
        return new ColorSet(lostColorBits);
    }

    /** Records the radius of this node or of a current neighbor, and returns whether that changed the view. */
    public boolean setRadius(Member member, long radius) {
        if (limitedRadii.getOrDefault(member.id(), NeighborView.UNLIMITED_RADIUS) == radius
                || (!member.equals(settings.self())
                        && view.selectNodes(neighbor -> neighbor.getMember().equals(member)) == 0)) {
            return false;
        }
        if (radius == NeighborView.UNLIMITED_RADIUS) {
            limitedRadii.remove(member.id());
        } else {
            limitedRadii.put(member.id(), radius);
        }
        rebuildView(view.getNeighbors());
        return true;
    }

    private void rebuildView(List<Neighbor> neighbors) {
        view = new NeighborView(
                settings.self(), List.copyOf(neighbors), limitedRadii, settings.replicaCount(), networkSize);
    }

    /** A node that has reconnected is not lost, so replaced links and a flapping neighbor cause no hold. */
    private void updateHold(List<Neighbor> neighbors, boolean neighborLost) {
        if (lossNanosByNode.isEmpty()) {
            return;
        }
        long nowNanos = scheduler.getNanoTime();
        lossNanosByNode.values().removeIf(lossNanos -> nowNanos - lossNanos > LOSS_WINDOW_NANOS);
        neighbors.forEach(
                neighbor -> lossNanosByNode.remove(neighbor.getMember().id()));
        while (lossNanosByNode.size() > MAX_REMEMBERED_LOSS_COUNT) {
            lossNanosByNode.pollFirstEntry();
        }
        if (lossNanosByNode.size() < MIN_MASS_LOSS_COUNT) {
            holdUntilNanos = 0;
        } else if (neighborLost && lossNanosByNode.size() >= MASS_LOSS_SHARE * neighbors.size()) {
            holdUntilNanos = nowNanos + MASS_LOSS_HOLD_NANOS;
        }
    }
}
