package org.zinder.zircon.core.ring;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.link.PeerTable;
import org.zinder.zircon.core.message.Query;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.routing.Router;
import org.zinder.zircon.core.support.Alarm;

/**
 * The nodes that should be ring neighbors, have no link to this node, and are listed by two of its neighbors. They are
 * alive, so they may store chunks that this node does not hear of.
 */
final class UnreachableNodes {
    /** By then every neighbor's link to a crashed node has timed out too. */
    private static final Duration SURVEY_DELAY = Link.KEEPALIVE_INTERVAL.plusSeconds(1);

    private static final Duration SURVEY_INTERVAL = Duration.ofMinutes(1);
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);

    private final PeerTable peers;
    private final Supplier<List<Peer>> ringNeighbors;
    private final Alarm surveyAlarm;
    private final Set<NodeId> suspectedIds = new HashSet<>(0);
    private List<Member> members = List.of();

    UnreachableNodes(Scheduler scheduler, PeerTable peers, Supplier<List<Peer>> ringNeighbors) {
        this.peers = peers;
        this.ringNeighbors = ringNeighbors;
        this.surveyAlarm = new Alarm(scheduler, () -> new Survey().start());
    }

    List<Member> listMembers() {
        return members.stream().filter(member -> !isLinked(member.id())).toList();
    }

    boolean contains(NodeId id) {
        return members.stream().anyMatch(member -> member.id().equals(id)) && !isLinked(id);
    }

    /** The link to a ring neighbor has closed, or a dial to one has failed. */
    void onNeighborMissing(NodeId id) {
        if (!contains(id)) {
            suspectedIds.add(id);
            surveyAlarm.runWithin(SURVEY_DELAY);
        }
    }

    private boolean isLinked(NodeId id) {
        return peers.findPeer(id) instanceof Peer peer && peer.isOnRing();
    }

    /** Asks every ring neighbor for its own. */
    private final class Survey {
        private final List<Peer> neighbors = ringNeighbors.get();
        private final Set<NodeId> surveyedIds = new HashSet<>(suspectedIds);
        private final Map<Member, Integer> listingCounts = new LinkedHashMap<>();
        private int openQueryCount;

        void start() {
            suspectedIds.clear();
            members.forEach(member -> surveyedIds.add(member.id()));
            surveyedIds.removeIf(UnreachableNodes.this::isLinked);
            if (surveyedIds.isEmpty() || neighbors.isEmpty()) {
                members = List.of();
                return;
            }
            openQueryCount = neighbors.size();
            for (Peer neighbor : neighbors) {
                neighbor.request(new Query.ListNeighbors(), TrafficClass.CONTROL, QUERY_TIMEOUT, answer -> {
                    Router.getContacts(answer).stream()
                            .filter(contact -> surveyedIds.contains(contact.id()))
                            .map(contact -> new Member(contact.id(), Role.VOLUNTEER, contact.color()))
                            .distinct()
                            .forEach(member -> listingCounts.merge(member, 1, Integer::sum));
                    if (--openQueryCount == 0) {
                        finish();
                    }
                });
            }
        }

        private void finish() {
            List<Member> listed = new ArrayList<>();
            listingCounts.forEach((member, listingCount) -> {
                if (listingCount > 1
                        && RingSlots.isAmongNearest(peers.getSelf().getLocation(), ringNeighbors.get(), member)) {
                    listed.add(member);
                }
            });
            // A node that went missing just before the survey may have crashed, and is soon no longer listed.
            if (!listed.isEmpty()) {
                surveyAlarm.runWithin(members.containsAll(listed) ? SURVEY_INTERVAL : SURVEY_DELAY);
            }
            members = listed;
        }
    }
}
