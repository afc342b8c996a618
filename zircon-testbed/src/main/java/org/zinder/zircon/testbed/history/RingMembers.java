package org.zinder.zircon.testbed.history;

import java.io.IOException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Locations;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.node.identity.Invite;
import org.zinder.zircon.testbed.cluster.ClusterNode;

/** The locations and colors of a cluster's nodes, read from their invites. Thread-safe. */
final class RingMembers {
    private final Map<Integer, Member> membersByIndex = new ConcurrentHashMap<>();

    /** For each color, the indexes of its {@code nodes}, closest to {@code key} first, without {@code excludedIndexes}. */
    List<List<Integer>> rankNodes(List<ClusterNode> nodes, String key, Set<Integer> excludedIndexes)
            throws IOException {
        for (ClusterNode node : nodes) {
            if (!membersByIndex.containsKey(node.index())) {
                membersByIndex.put(
                        node.index(),
                        Invite.read(node.toDataDirectory().getInviteFile()).getMember());
            }
        }
        long location = HexFormat.fromHexDigitsToLong(key, 0, 2 * Long.BYTES);
        return Color.ALL.stream()
                .map(color -> membersByIndex.entrySet().stream()
                        .filter(entry -> entry.getValue().color() == color && !excludedIndexes.contains(entry.getKey()))
                        .sorted(Comparator.comparingLong(
                                entry -> Locations.getDistance(entry.getValue().getLocation(), location)))
                        .map(Map.Entry::getKey)
                        .toList())
                .toList();
    }
}
