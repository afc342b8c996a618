package org.zinder.zircon.core.repair;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.NodeSet;

/**
 * The keys that neighbors listed and this node lacks, with their holders. The node does not deny these keys, forwards a
 * fetch to a holder, and does not download the same lists again in the next reconciliation.
 */
final class ListedKeys {
    /** 7 MiB, and the keys of a mean store. A node abstains on the part of its range that did not fit. */
    private static final int MAX_KEY_COUNT = 131_072;

    private final NeighborView view;
    private final long origin;
    private final List<ChunkKey> keys = new ArrayList<>();
    private final List<NodeSet> holderSets = new ArrayList<>();

    /** Adjacent keys mostly have the same holders, and share one instance. */
    private final Map<NodeSet, NodeSet> distinctHolderSets = new HashMap<>();

    private final BitSet provenSavedIndexes = new BitSet(0);
    private boolean truncated;

    ListedKeys(NeighborView view, long origin) {
        this.view = view;
        this.origin = origin;
    }

    /** Keys are added clockwise from the origin. {@code holders} refers to this list's view. */
    void addKey(ChunkKey key, NodeSet holders, boolean provenSaved) {
        if (keys.size() == MAX_KEY_COUNT) {
            truncated = true;
            return;
        }
        holderSets.add(distinctHolderSets.computeIfAbsent(holders, _ -> holders));
        provenSavedIndexes.set(keys.size(), provenSaved);
        keys.add(key);
    }

    /** Whether two nodes have listed {@code key} at once, now or earlier. */
    boolean isProvenSaved(ChunkKey key) {
        int index = findKeyIndex(key);
        return index >= 0 && provenSavedIndexes.get(index);
    }

    /** The members that listed {@code key} itself, not just a key at its location. */
    List<Member> listHolders(ChunkKey key) {
        int index = findKeyIndex(key);
        NodeSet holders = index < 0 ? NodeSet.EMPTY : holderSets.get(index);
        return holders.stream()
                .mapToObj(holder -> view.getNeighbor(holder).getMember())
                .toList();
    }

    private int findKeyIndex(ChunkKey key) {
        for (int index = findLowerBound(key.getLocation());
                index < keys.size() && keys.get(index).getLocation() == key.getLocation();
                index++) {
            if (keys.get(index).equals(key)) {
                return index;
            }
        }
        return -1;
    }

    boolean isListed(long location) {
        return findIndex(location) >= 0;
    }

    /** Whether keys at {@code location} were dropped for lack of space. */
    boolean isTruncatedAt(long location) {
        return truncated && !isBefore(location, keys.getLast().getLocation());
    }

    /** The nodes of {@code currentView} that listed the key at {@code location}. */
    NodeSet findHolders(long location, NeighborView currentView) {
        int index = findIndex(location);
        if (index < 0) {
            return NodeSet.EMPTY;
        }
        NodeSet holders = holderSets.get(index);
        return currentView.selectNodes(neighbor -> {
            int listIndex = view.findIndex(neighbor);
            return listIndex >= 0 && holders.contains(listIndex);
        });
    }

    /** The keys in {@code arc}, clockwise, that at least two nodes listed. One liar cannot have invented them. */
    List<ChunkKey> listCorroboratedKeys(Arc arc) {
        List<ChunkKey> corroborated = new ArrayList<>();
        int firstIndex = findLowerBound(arc.start());
        for (int step = 0; step < keys.size(); step++) {
            int index = (firstIndex + step) % keys.size();
            if (!arc.contains(keys.get(index).getLocation())) {
                break;
            }
            if (holderSets.get(index).size() > 1) {
                corroborated.add(keys.get(index));
            }
        }
        return corroborated;
    }

    private int findIndex(long location) {
        int index = findLowerBound(location);
        return index < keys.size() && keys.get(index).getLocation() == location ? index : -1;
    }

    private int findLowerBound(long location) {
        int low = 0;
        int high = keys.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (isBefore(keys.get(middle).getLocation(), location)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean isBefore(long first, long second) {
        return Long.compareUnsigned(first - origin, second - origin) < 0;
    }
}
