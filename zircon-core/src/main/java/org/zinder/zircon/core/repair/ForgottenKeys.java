package org.zinder.zircon.core.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.zinder.zircon.core.model.ArcSet;
import org.zinder.zircon.core.model.SavedEvidence.HolderGroup;

/**
 * The keys that this node only listed before a restart. It has saved their holders, and can vouch for an arc only to a node
 * that sees the keys there ({@code no-false-not-found}).
 */
final class ForgottenKeys {
    private final List<HolderGroup> groups;

    ForgottenKeys(List<HolderGroup> saved) {
        this.groups = new ArrayList<>(saved);
    }

    /** Whether a key with {@code holderCount} of {@code holderLocations} is at two compared nodes, or at all its holders. */
    static boolean isSeen(List<Long> holderLocations, int holderCount, Set<Long> comparedLocations) {
        long absentCount = countAbsentNodes(holderLocations, comparedLocations);
        return absentCount == 0 || holderCount - absentCount >= 2;
    }

    private static long countAbsentNodes(List<Long> locations, Set<Long> comparedLocations) {
        return locations.stream()
                .filter(location -> !comparedLocations.contains(location))
                .count();
    }

    List<HolderGroup> listGroups() {
        return List.copyOf(groups);
    }

    /**
     * The arcs with keys that a comparison with {@code comparedLocations} may miss. Half of the holders must be
     * compared, since a few may have lost their stores during the outage.
     */
    ArcSet findUnseenArcs(Set<Long> comparedLocations) {
        return ArcSet.of(groups.stream()
                .filter(group -> !isSeen(group.holderLocations(), group.holderCount(), comparedLocations)
                        || 2 * countAbsentNodes(group.holderLocations(), comparedLocations)
                                > group.holderLocations().size())
                .map(HolderGroup::arc)
                .toList());
    }

    void retainArcs(ArcSet arcs) {
        groups.removeIf(group -> !arcs.overlaps(group.arc()));
    }
}
