package org.zinder.zircon.core.repair;

import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.ArcSet;

/** The locations of saved keys whose holders are out of view, as after growth or in a partition. */
final class MissingKeys {
    /** 8 MiB. */
    private static final int MAX_KEY_COUNT = 131_072;

    private final NavigableSet<Long> locations = new TreeSet<>();
    private LongSummaryStatistics droppedLocations = new LongSummaryStatistics();

    /** The keys stored since the last list of keys was replaced, and in the interval before, which may overlap its pass. */
    private Set<Long> storedLocations = new HashSet<>(0);

    private Set<Long> earlierStoredLocations = Set.of();

    boolean contains(long location) {
        return locations.contains(location);
    }

    LongStream streamLocations(ArcSet arcs) {
        return locations.stream().mapToLong(Long::longValue).filter(arcs::contains);
    }

    void addLocations(List<Long> added) {
        added.forEach(this::addLocation);
    }

    private void addLocation(long location) {
        locations.add(location);
        if (locations.size() > MAX_KEY_COUNT) {
            droppedLocations.accept(locations.removeLast());
        }
    }

    void onKeyStored(long location) {
        locations.remove(location);
        if (storedLocations.size() < MAX_KEY_COUNT) {
            storedLocations.add(location);
        }
    }

    /** Keeps each key of {@code previous} unless all its holders have answered without it. */
    void onListReplaced(ListedKeys previous, Reconciliation reconciliation) {
        Set<Long> comparedLocations = Set.copyOf(reconciliation.listComparedLocations());
        ArcSet comparedArcs = reconciliation.getArcs();
        LongStream.concat(
                        previous.streamSavedLocations(comparedArcs, holders -> !comparedLocations.containsAll(holders)),
                        previous.streamSavedLocations(comparedArcs.getComplement(), _ -> true))
                .filter(location -> !storedLocations.contains(location) && !earlierStoredLocations.contains(location))
                .filter(location -> !reconciliation.getPlan().getListedKeys().isCorroborated(location))
                .forEach(this::addLocation);
        locations.removeIf(reconciliation.getPlan().getListedKeys()::isCorroborated);
        earlierStoredLocations = storedLocations;
        storedLocations = new HashSet<>(0);
    }

    void retainArcs(ArcSet arcs) {
        locations.removeIf(location -> !arcs.contains(location));
    }

    /** An arc that contains the keys that have exceeded the limit since the previous call. */
    ArcSet pollDroppedArcs() {
        LongSummaryStatistics dropped = droppedLocations;
        droppedLocations = new LongSummaryStatistics();
        return dropped.getCount() == 0 ? ArcSet.EMPTY : ArcSet.of(Arc.between(dropped.getMin(), dropped.getMax()));
    }
}
