package org.zinder.zircon.core.insert;

import java.util.List;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.message.StorageNotice;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.NodeSet;
import org.zinder.zircon.core.placement.ViewTracker;

/**
 * Reports a new copy to the neighbors that take themselves for its replicas, but that the coordinator has omitted. They
 * may lack a link to it or to the closer nodes, and would deny the chunk ({@code no-false-not-found}).
 */
public final class InsertNotifier {
    /** Three omitted replicas can pass on custody without the holders. At least two substitutes then see this many. */
    private static final int MIN_OMITTED_COUNT_FOR_SUCCESSORS = 2;

    private InsertNotifier() {}

    /** Omitted replicas may be cut off and miss the notice too, so the nodes that would succeed the holders also get it. */
    public static void sendNotices(ViewTracker views, ChunkKey key, List<Long> recipientLocations) {
        if (recipientLocations.isEmpty()) {
            return;
        }
        NeighborView view = views.getView();
        long location = key.getLocation();
        NodeSet nonRecipients = view.getOtherNodes()
                .filter(index ->
                        !recipientLocations.contains(view.getNode(index).location()));
        NodeSet notified = views.selectAdvertisedReplicas(location).intersect(nonRecipients);
        if (notified.size() + views.countRecentLosses(ColorSet.ALL) >= MIN_OMITTED_COUNT_FOR_SUCCESSORS) {
            notified =
                    notified.with(view.getPlacement(location).getNeighborhood().intersect(nonRecipients));
        }
        StorageNotice notice = new StorageNotice.ChunkStored(location);
        notified.forEach(index -> view.getNeighbor(index).send(notice, TrafficClass.CONTROL));
    }
}
