package org.zinder.zircon.core.egress;

/**
 * The backlog at which a message is refused. A lower priority is refused earlier as the node's backlog grows, so it
 * cannot take the memory of a higher one.
 */
public record QueueLimits(int maxLinkBytes, int maxNodeBytes) {
    /** Charged for each message besides its encoding, so that the limits also bound the heap for tiny messages. */
    static final int MESSAGE_OVERHEAD_BYTES = 64;

    /** A queue below this size ignores the node's backlog, so that peers that do not read cannot block other links. */
    private static final int GUARANTEED_QUEUE_BYTES = 4096;

    public static QueueLimits of(Priority priority) {
        return switch (priority) {
            case CONTROL -> new QueueLimits(1 << 20, 20 << 20);
            case SMALL_FETCH -> new QueueLimits(1 << 20, 18 << 20);
            case FETCH -> new QueueLimits(8 << 20, 16 << 20);
            case INSERT -> new QueueLimits(4 << 20, 10 << 20);
            case REPAIR -> new QueueLimits(2 << 20, 6 << 20);
        };
    }

    boolean hasCapacity(int costBytes, long queueBytes, long nodeBytes) {
        return queueBytes + costBytes <= maxLinkBytes
                && (queueBytes < GUARANTEED_QUEUE_BYTES || nodeBytes + costBytes <= maxNodeBytes);
    }
}
