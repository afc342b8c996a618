package org.zinder.zircon.core.insert;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.StorageAnswer.KeyState;
import org.zinder.zircon.core.message.StorageNotice;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.placement.NeighborClient;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.NodeSet;
import org.zinder.zircon.core.placement.Placement;
import org.zinder.zircon.core.placement.ViewTracker;

/**
 * Reports a new copy to the neighbors that take themselves for its replicas, but that the coordinator has omitted. They
 * may lack a link to it or to the closer nodes, and would deny the chunk ({@code no-false-not-found}).
 */
public final class InsertNotifier {
    /** Three omitted replicas can pass on custody without the holders. At least two substitutes then see this many. */
    private static final int MIN_OMITTED_COUNT_FOR_SUCCESSORS = 2;

    private static final Duration RECEIPT_TIMEOUT = Duration.ofSeconds(3);

    private final NeighborView view;
    private final Consumer<Boolean> callback;
    private NodeSet unconfirmedNodes;
    private int openProbeCount;

    private InsertNotifier(NeighborView view, NodeSet omittedNodes, Consumer<Boolean> callback) {
        this.view = view;
        this.callback = callback;
        this.unconfirmedNodes = omittedNodes;
        this.openProbeCount = omittedNodes.size();
    }

    /**
     * Omitted replicas may be cut off and miss the notice too, so the nodes that would succeed the holders also get it.
     * {@code callback} gets false if two colors may still deny the chunk. It may run inside this call.
     */
    public static void sendNotices(
            ViewTracker views,
            NeighborClient client,
            ChunkKey key,
            List<Long> recipientLocations,
            Consumer<Boolean> callback) {
        NeighborView view = views.getView();
        long location = key.getLocation();
        Placement placement = view.getPlacement(location);
        NodeSet replicas = views.selectAdvertisedReplicas(location);
        NodeSet nonRecipients = recipientLocations.isEmpty()
                ? NodeSet.EMPTY
                : view.getOtherNodes()
                        .filter(index ->
                                !recipientLocations.contains(view.getNode(index).location()));
        NodeSet omittedNodes = replicas.intersect(nonRecipients);
        NodeSet notified = omittedNodes;
        if (notified.size() + views.countRecentLosses(ColorSet.ALL) >= MIN_OMITTED_COUNT_FOR_SUCCESSORS) {
            notified = notified.with(placement.getNeighborhood().intersect(nonRecipients));
        }
        if (!placement.getReplicaSet().contains(NeighborView.SELF_INDEX)) {
            // The coordinator may lie about its recipients. Of two colors without a replica's copy, one has two
            // substitutes.
            notified = notified.with(
                    replicas.intersect(view.getNodes(ColorSet.of(view.getSelf().color()))));
        }
        StorageNotice notice = new StorageNotice.ChunkStored(location);
        notified.forEach(index -> view.getNeighbor(index).send(notice, TrafficClass.CONTROL));
        new InsertNotifier(view, omittedNodes, callback).confirmReceipt(client, key);
    }

    /** Control messages arrive in order, so a node that answers a probe has processed the notice. */
    private void confirmReceipt(NeighborClient client, ChunkKey key) {
        if (!canTwoColorsDeny()) {
            callback.accept(true);
            return;
        }
        StorageQuery probe = new StorageQuery.Probe(key);
        unconfirmedNodes.forEach(
                index -> client.request(view, index, probe, RECEIPT_TIMEOUT, answer -> onProbed(index, answer)));
    }

    private void onProbed(int index, Answer answer) {
        if (!canTwoColorsDeny()) {
            return;
        }
        if (answer instanceof KeyState) {
            unconfirmedNodes = unconfirmedNodes.without(index);
        }
        if (--openProbeCount == 0 || !canTwoColorsDeny()) {
            callback.accept(!canTwoColorsDeny());
        }
    }

    private boolean canTwoColorsDeny() {
        int quota = view.getReplicaCount() / Color.COUNT;
        return Color.ALL.stream()
                        .filter(color -> 2
                                        * unconfirmedNodes
                                                .intersect(view.getNodes(ColorSet.of(color)))
                                                .size()
                                > quota)
                        .count()
                > 1;
    }
}
