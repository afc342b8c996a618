package org.zinder.zircon.core.repair;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.ArcSet;

/** Ranks the nodes of one color in a saved view by their distance from a key. */
final class ReplicaRanks {
    private ReplicaRanks() {}

    /** The keys for which the node at {@code location} is among the {@code rankCount} closest whose radius covers them. */
    static ArcSet findArcs(List<Long> sortedLocations, Map<Long, Long> radiiByLocation, long location, int rankCount) {
        if (radiiByLocation.isEmpty()) {
            return ArcSet.of(findClosestArc(sortedLocations, location, rankCount));
        }
        List<ArcSet> outrankedArcs = sortedLocations.stream()
                .filter(other -> other != location)
                .map(other -> getCoveredArcs(radiiByLocation, other)
                        .intersect(ArcSet.of(findClosestArc(List.of(location), other, 1))))
                .toList();
        return getCoveredArcs(radiiByLocation, location).without(ArcSet.findCoveredArcs(outrankedArcs, rankCount));
    }

    private static ArcSet getCoveredArcs(Map<Long, Long> radiiByLocation, long location) {
        return radiiByLocation.get(location) instanceof Long radius
                ? ArcSet.of(Arc.around(location, radius, radius))
                : ArcSet.WHOLE_RING;
    }

    /** The arc in which {@code location} is closer than all but {@code rankCount} - 1 of the other sorted locations. */
    private static Arc findClosestArc(List<Long> locations, long location, int rankCount) {
        int searchResult = Collections.binarySearch(locations, location);
        int index = searchResult >= 0 ? searchResult : -searchResult - 1;
        int ownCount = searchResult >= 0 ? 1 : 0;
        int count = locations.size();
        if (count - ownCount < rankCount) {
            return Arc.WHOLE_RING;
        }
        return Arc.around(
                location,
                (location - locations.get(Math.floorMod(index - rankCount, count))) >>> 1,
                (locations.get((index + ownCount + rankCount - 1) % count) - location) >>> 1);
    }
}
