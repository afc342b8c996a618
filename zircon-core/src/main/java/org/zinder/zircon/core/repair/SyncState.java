package org.zinder.zircon.core.repair;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.link.Neighbor;
import org.zinder.zircon.core.message.StorageAnswer.KeyState;
import org.zinder.zircon.core.placement.Extent;
import org.zinder.zircon.core.placement.NeighborView;

/**
 * The evidence for a denial. A node denies a key only if a reconciliation did not list it, and the node has been in the
 * key's replica set, in the main part of the network, and with an intact store ever since that reconciliation began.
 * It has then received any later insert.
 */
final class SyncState {
    /** With more new neighbors than this share, the earlier ones were not the key's neighborhood. */
    private static final double MAX_NEW_NEIGHBOR_SHARE = 1.0 / 3;

    private final RepairContext context;
    private ListedKeys listedKeys;
    private @Nullable Evidence confirmed;
    private @Nullable Evidence pending;

    private record Evidence(List<Neighbor> neighbors, Extent extent, long faultCount) {}

    SyncState(RepairContext context) {
        this.context = context;
        this.listedKeys = new ListedKeys(context.getView(), 0);
    }

    boolean isSynced() {
        return confirmed != null && isValid(confirmed);
    }

    /** Whether the evidence covers all keys for which the node is in the replica set. */
    boolean isFullySynced() {
        return confirmed != null
                && isValid(confirmed)
                && confirmed.extent().contains(context.getView().getReplicaExtent());
    }

    ListedKeys getListedKeys() {
        return listedKeys;
    }

    /** The state of a key of which the store has no copy. */
    KeyState getMissingKeyState(long location) {
        if (listedKeys.isListed(location)) {
            return KeyState.LISTED;
        }
        boolean denied = confirmed != null
                && isValid(confirmed)
                && context.getView().toArc(confirmed.extent()).contains(location)
                && !listedKeys.isTruncatedAt(location);
        return denied ? KeyState.DENIED : KeyState.UNKNOWN;
    }

    void onViewChanged() {
        confirmed = restrict(confirmed);
        pending = restrict(pending);
    }

    void onReconciliationStarted(boolean settled) {
        NeighborView view = context.getView();
        pending = settled && context.views().isAuthoritative()
                ? new Evidence(
                        view.getNeighbors(),
                        view.getReplicaExtent(),
                        context.getStore().getFaultCount())
                : null;
    }

    /** An inconclusive list may lack keys, so it does not replace the list that a denial relies on. */
    void onReconciled(ListedKeys keys, boolean conclusive) {
        if (conclusive && pending != null) {
            confirmed = pending;
            listedKeys = keys;
        } else if (!isSynced()) {
            confirmed = null;
            listedKeys = keys;
        }
        pending = null;
    }

    private boolean isValid(Evidence evidence) {
        return evidence.faultCount() == context.getStore().getFaultCount()
                && context.views().isAuthoritative();
    }

    private @Nullable Evidence restrict(@Nullable Evidence evidence) {
        NeighborView view = context.getView();
        if (evidence == null
                || !isValid(evidence)
                || Long.bitCount(view.selectNodes(
                                neighbor -> !evidence.neighbors().contains(neighbor)))
                        > MAX_NEW_NEIGHBOR_SHARE * view.getNeighbors().size()) {
            return null;
        }
        return new Evidence(
                evidence.neighbors(), evidence.extent().intersect(view.getReplicaExtent()), evidence.faultCount());
    }
}
