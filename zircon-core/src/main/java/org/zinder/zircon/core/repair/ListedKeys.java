package org.zinder.zircon.core.repair;

import java.util.Arrays;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.NodeSets;

/**
 * The locations of the keys that neighbors listed and this node lacks, with their holders. The node does not deny these
 * keys, and forwards a fetch to a holder.
 */
final class ListedKeys {
    /** 4 MiB, and twice the keys of a mean store. A node abstains on the part of its range that did not fit. */
    private static final int MAX_KEY_COUNT = 262_144;

    private static final long[] EMPTY = new long[0];

    private final NeighborView view;
    private final long origin;
    /** Clockwise offsets from {@link #origin}, biased so that the signed order is the clockwise order. */
    private long[] offsets = EMPTY;

    private long[] holderSets = EMPTY;
    private int keyCount;
    private boolean truncated;

    ListedKeys(NeighborView view, long origin) {
        this.view = view;
        this.origin = origin;
    }

    /** Keys are added in clockwise order. {@code holders} refers to this list's view. */
    void addKey(long location, long holders) {
        if (keyCount == MAX_KEY_COUNT) {
            truncated = true;
            return;
        }
        if (keyCount == offsets.length) {
            offsets = Arrays.copyOf(offsets, Math.max(8, 2 * keyCount));
            holderSets = Arrays.copyOf(holderSets, offsets.length);
        }
        offsets[keyCount] = toOffset(location);
        holderSets[keyCount++] = holders;
    }

    boolean isListed(long location) {
        return findIndex(location) >= 0;
    }

    /** Whether keys at {@code location} were dropped for lack of space. */
    boolean isTruncatedAt(long location) {
        return truncated && toOffset(location) >= offsets[keyCount - 1];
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

    private int findIndex(long location) {
        return Arrays.binarySearch(offsets, 0, keyCount, toOffset(location));
    }

    private long toOffset(long location) {
        return location - origin + Long.MIN_VALUE;
    }
}
