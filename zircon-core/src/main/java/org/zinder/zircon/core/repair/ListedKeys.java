package org.zinder.zircon.core.repair;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.NodeSets;

/**
 * The keys that neighbors listed and this node lacks, with their holders. The node does not deny these keys, forwards a
 * fetch to a holder, and does not download the same lists again in the next reconciliation.
 */
final class ListedKeys {
    /** 7 MiB, and the keys of a mean store. A node abstains on the part of its range that did not fit. */
    private static final int MAX_KEY_COUNT = 131_072;

    private static final long[] NO_HOLDERS = new long[0];

    private final NeighborView view;
    private final long origin;
    private final List<ChunkKey> keys = new ArrayList<>();
    private long[] holderSets = NO_HOLDERS;
    private boolean truncated;

    ListedKeys(NeighborView view, long origin) {
        this.view = view;
        this.origin = origin;
    }

    /** Keys are added clockwise from the origin. {@code holders} refers to this list's view. */
    void addKey(ChunkKey key, long holders) {
        if (keys.size() == MAX_KEY_COUNT) {
            truncated = true;
            return;
        }
        if (keys.size() == holderSets.length) {
            holderSets = Arrays.copyOf(holderSets, Math.max(8, 2 * keys.size()));
        }
        holderSets[keys.size()] = holders;
        keys.add(key);
    }

    boolean isListed(long location) {
        return findIndex(location) >= 0;
    }

    /** Whether keys at {@code location} were dropped for lack of space. */
    boolean isTruncatedAt(long location) {
        return truncated && !isBefore(location, keys.getLast().getLocation());
    }

    /** The nodes of {@code currentView} that listed the key at {@code location}. */
    long findHolders(long location, NeighborView currentView) {
        int index = findIndex(location);
        if (index < 0) {
            return 0;
        }
        long holders = holderSets[index];
        return currentView.selectNodes(neighbor -> {
            int listIndex = view.getNeighbors().indexOf(neighbor);
            return listIndex >= 0 && NodeSets.contains(holders, listIndex + 1);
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
            if (Long.bitCount(holderSets[index]) > 1) {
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
