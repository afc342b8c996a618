package org.zinder.zircon.core.model;

/**
 * What a node remembers of the number of ring nodes. A size of 0 is unknown.
 *
 * @param epoch the sequence number of the bulletin whose node count restarted the history, or 0
 * @param peak the recent maximum, which decays while the node sees most of it
 * @param maximum the highest peak of this epoch
 */
public record SizeHistory(int epoch, int peak, int maximum) {
    public static final SizeHistory UNKNOWN = new SizeHistory(0, 0, 0);

    /** The history of a network that has had {@code nodeCount} nodes since {@code epoch} began. */
    public static SizeHistory of(int epoch, int nodeCount) {
        return new SizeHistory(epoch, nodeCount, nodeCount);
    }

    /** Whether any component is larger than in {@code other}. */
    public boolean exceeds(SizeHistory other) {
        return epoch > other.epoch || peak > other.peak || maximum > other.maximum;
    }
}
