package org.zinder.zircon.core.repair;

import java.time.Duration;
import java.util.function.Consumer;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.link.Neighbor;
import org.zinder.zircon.core.link.OverloadThrottle;
import org.zinder.zircon.core.message.StorageAnswer.KeyState;
import org.zinder.zircon.core.message.StorageNotice;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.StampedChunk;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.NodeSets;
import org.zinder.zircon.core.ring.RingView;
import org.zinder.zircon.core.support.Alarm;
import org.zinder.zircon.core.support.Backoff;
import org.zinder.zircon.core.support.Counters;

/** Decides when to reconcile, and connects the outcome to pulling, eviction, hand-back and the evidence for denials. */
public final class Repair {
    /** The only timer of an idle node. It finds missed inserts, scrubs, and widens a range that has space again. */
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofMinutes(20);
    /** The delay of a reconciliation without which the node abstains on some keys. */
    private static final Duration SYNC_DELAY = Duration.ofMillis(500);
    /** The delay of any other reconciliation, which merges the changes of that time. */
    private static final Duration CHANGE_DELAY = Duration.ofSeconds(8);
    /** The delay after a departure in another color, whose surplus copy this color may have relied on. */
    private static final Duration OTHER_COLOR_DELAY = Duration.ofSeconds(90);
    /** Limits the backoff of a node that abstains on all keys. */
    private static final Duration MAX_UNSYNCED_DELAY = Duration.ofSeconds(30);

    /** Finds inserts by nodes that were not linked to this one yet when it synced. */
    private static final Duration FOLLOW_UP_DELAY = Duration.ofSeconds(20);
    /** For this long after syncing, the ring is still forming, and any new neighbor may bring unknown keys. */
    private static final long FORMATION_NANOS = Duration.ofMinutes(2).toNanos();
    /** A ring that does not settle delays the sync, but repair starts after this long. */
    private static final long MAX_SETTLE_NANOS = Duration.ofSeconds(30).toNanos();

    /** A synced node's reconciliation yields the processor to fetches. */
    private static final Duration OVERLOADED_DELAY = Duration.ofSeconds(20);

    private final RepairContext context;
    private final OverloadThrottle throttle;
    private final RingView ring;
    private final SyncState sync;
    private final SourceHealth health;
    private final Puller puller;
    private final RangeController range;
    private final Evictor evictor;
    private final HandBack handBack;
    private final Scrubber scrubber;
    private final Alarm reconcileAlarm;
    private final Backoff retryBackoff;
    private final Events events = new Events();
    private NeighborView observedView;
    private boolean observedAuthoritative;
    private long observedFaultCount;
    private long latestLossNanos;
    private long formationEndNanos;
    private long settleDeadlineNanos = Long.MAX_VALUE;
    private boolean reconciling;
    private boolean reconcileDue;

    public Repair(RepairContext context, RingView ring) {
        this.context = context;
        this.throttle = new OverloadThrottle(context.host());
        this.ring = ring;
        this.sync = new SyncState(context);
        this.health = new SourceHealth(context.host().scheduler());
        this.puller = new Puller(context, health, events);
        this.range = new RangeController(context, this::onRangeAdjusted);
        this.evictor = new Evictor(context, puller::dispatchTasks);
        this.handBack = new HandBack(context);
        this.scrubber = new Scrubber(context, this::checkStoreFaults);
        this.reconcileAlarm = context.createAlarm(this::requestReconciliation);
        this.retryBackoff = new Backoff(
                Duration.ofSeconds(1), Duration.ofMinutes(5), context.host().random());
        this.observedView = context.getView();
    }

    public void start() {
        // After a restart of many nodes, most absent holders are about to return.
        latestLossNanos = context.getNanoTime();
        scheduleMaintenance();
    }

    public boolean isSynced() {
        return sync.isSynced();
    }

    public long getBacklogCount() {
        return puller.getBacklogCount();
    }

    /** Whether the copy of {@code key} may be deleted even if the radius covers it again. */
    public boolean isEvicting(ChunkKey key) {
        return evictor.isEvicting(key);
    }

    /** The state of a key of which the store has no copy. */
    public KeyState getMissingKeyState(ChunkKey key) {
        checkStoreFaults();
        return sync.getMissingKeyState(key.getLocation());
    }

    /** The nodes of the current view that listed {@code key}, if this node lacked it when it last reconciled. */
    public long findListedHolders(ChunkKey key) {
        return sync.getListedKeys().findHolders(key.getLocation(), context.getView());
    }

    public void writeChunk(StampedChunk stampedChunk, Consumer<Boolean> callback) {
        context.getStore().write(stampedChunk, written -> {
            if (!written) {
                context.counters().increment(Counters.Event.WRITE_FAILURES);
            }
            range.onWriteFinished(stampedChunk.getKey(), written);
            callback.accept(written);
        });
    }

    public void onRingChanged() {
        ColorSet lostColors = context.views().update();
        if (lostColors.contains(context.getView().getSelf().color())
                || (lostColors.size() > 0 && context.getView().isSmallNetwork())) {
            latestLossNanos = context.getNanoTime();
        }
        observeView();
        checkStoreFaults();
        reconcileIfDue();
    }

    public void onRadiusReported(Neighbor neighbor, long radius) {
        if (context.views().setRadius(neighbor.getMember(), radius)) {
            observeView();
            if (isRelevant(neighbor)) {
                reconcileWithin(CHANGE_DELAY);
            }
        }
    }

    /** Reconciles soon, and verifies the other chunks, if the store has lost chunks. */
    public void checkStoreFaults() {
        if (context.getStore().getFaultCount() != observedFaultCount) {
            observedFaultCount = context.getStore().getFaultCount();
            reconcileWithin(CHANGE_DELAY);
            scrubber.onStoreFault();
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void observeView() {
        NeighborView previous = observedView;
        NeighborView view = context.getView();
        boolean authoritative = context.views().isAuthoritative();
        if (view == previous && authoritative == observedAuthoritative) {
            return;
        }
        observedView = view;
        observedAuthoritative = authoritative;
        sync.onViewChanged();
        health.retainNeighbors(view.getNeighbors());
        long arrived = view.selectNodes(neighbor -> !previous.getNeighbors().contains(neighbor));
        long departed = previous.selectNodes(neighbor -> !view.getNeighbors().contains(neighbor));
        advertiseRadius(arrived);
        if (context.views().getRemainingHoldNanos() > 0) {
            context.host().scheduler().schedule(context.views().getRemainingHoldNanos(), this::observeView);
        }
        if (authoritative && !sync.isFullySynced()) {
            retryBackoff.reset();
            reconcileWithin(SYNC_DELAY);
        } else if ((arrived != 0 && (context.getNanoTime() < formationEndNanos || getBacklogCount() > 0))
                || (arrived & view.selectNodes(this::isRelevant)) != 0
                || (departed & previous.selectNodes(this::isRelevant)) != 0
                || (departed != 0 && puller.hasUrgentTask())
                || view.getRadius(NeighborView.SELF_INDEX) != previous.getRadius(NeighborView.SELF_INDEX)) {
            reconcileWithin(CHANGE_DELAY);
        } else if (departed != 0) {
            reconcileWithin(OTHER_COLOR_DELAY);
        }
    }

    private void advertiseRadius(long nodes) {
        NeighborView view = context.getView();
        long radius = view.getRadius(NeighborView.SELF_INDEX);
        if (radius != NeighborView.UNLIMITED_RADIUS) {
            StorageNotice notice = new StorageNotice.Range(radius);
            NodeSets.forEach(nodes, index -> view.getNeighbor(index).send(notice, TrafficClass.CONTROL));
        }
    }

    /** Whether a change of {@code neighbor} is urgent. Other colors restore their own minimum of copies. */
    private boolean isRelevant(Neighbor neighbor) {
        NeighborView view = context.getView();
        return view.isSmallNetwork()
                || neighbor.getMember().color() == view.getSelf().color();
    }

    private void reconcileWithin(Duration delay) {
        reconcileAlarm.runWithin(Alarm.addJitter(delay, context.host().random()));
    }

    private void requestReconciliation() {
        reconcileDue = true;
        settleDeadlineNanos = Math.min(settleDeadlineNanos, context.getNanoTime() + MAX_SETTLE_NANOS);
        reconcileIfDue();
    }

    private void reconcileIfDue() {
        if (!reconcileDue || reconciling || context.getView().getNeighbors().isEmpty()) {
            return;
        }
        if (!ring.isSettled() && context.getNanoTime() < settleDeadlineNanos) {
            reconcileAlarm.runWithin(settleDeadlineNanos - context.getNanoTime());
            return;
        }
        if (sync.isSynced() && !throttle.tryAcquire(OVERLOADED_DELAY, reconcileAlarm)) {
            return;
        }
        reconcileAlarm.cancel();
        reconcileDue = false;
        settleDeadlineNanos = Long.MAX_VALUE;
        reconciling = true;
        context.counters().increment(Counters.Event.RECONCILIATIONS);
        sync.onReconciliationStarted(ring.isSettled());
        new Reconciliation(context, context.getView().selectNodes(health::isQuarantined), sync.getListedKeys(), events)
                .runNextStep();
    }

    private void onRangeAdjusted() {
        observeView();
        if (range.isFull()) {
            evictor.start();
        }
    }

    private void scheduleMaintenance() {
        Duration delay = Alarm.addJitter(MAINTENANCE_INTERVAL, context.host().random());
        context.host().scheduler().schedule(delay, () -> {
            scheduleMaintenance();
            scrubber.readSample(MAINTENANCE_INTERVAL, this::requestReconciliation);
        });
    }

    private final class Events implements Reconciliation.Listener, Puller.Listener {
        @Override
        public void onRadiusReported(Neighbor neighbor, long radius) {
            Repair.this.onRadiusReported(neighbor, radius);
        }

        @Override
        public void onReconciled(Reconciliation reconciliation) {
            reconciling = false;
            boolean wasSynced = sync.isSynced();
            RepairPlan plan = reconciliation.getPlan();
            sync.onReconciled(plan.getListedKeys(), reconciliation.isConclusive());
            if (sync.isSynced() && !wasSynced) {
                formationEndNanos = context.getNanoTime() + FORMATION_NANOS;
                reconcileWithin(FOLLOW_UP_DELAY);
            }
            boolean backlogged = puller.getBacklogCount() > 0;
            puller.setPlan(plan, latestLossNanos);
            if (!reconciliation.isComplete() || (context.views().isAuthoritative() && !sync.isFullySynced())) {
                reconcileAlarm.runWithin(retryBackoff.nextDelay());
                if (!sync.isSynced() && context.views().isAuthoritative()) {
                    reconcileWithin(MAX_UNSYNCED_DELAY);
                }
            } else if (puller.getBacklogCount() == 0 || backlogged) {
                retryBackoff.reset();
            }
            range.adjustRadius();
            handBack.onReconciled();
            scrubber.onReconciled();
            reconcileIfDue();
        }

        @Override
        public void writeChunk(StampedChunk stampedChunk, Consumer<Boolean> callback) {
            Repair.this.writeChunk(stampedChunk, callback);
        }

        @Override
        public void onPlanExhausted(boolean failed) {
            reconcileAlarm.runWithin(failed ? retryBackoff.nextDelay() : SYNC_DELAY);
        }
    }
}
