package org.zinder.zircon.core.placement;

import org.zinder.zircon.core.model.Color;

/**
 * The numbers of copies and nodes of one color, for {@code replicaCount} copies in all. The comments give them for k = 12.
 */
public record ColorLimits(int replicaCount) {
    /** 3: what an insert stores in each color. */
    public int getQuota() {
        return replicaCount / Color.COUNT;
    }

    /** 2: what repair keeps in each color, however many copies the others have. */
    int getMinimum() {
        return Math.max(1, getQuota() - 1);
    }

    /** 4: the copies of one color that count for an acknowledgement. */
    int getCountedMaximum() {
        return getQuota() + 1;
    }

    /** 6: the nodes of each color in a key's neighborhood. */
    public int getNeighborhoodSize() {
        return 2 * getQuota();
    }
}
