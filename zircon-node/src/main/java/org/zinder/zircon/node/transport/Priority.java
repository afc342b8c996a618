package org.zinder.zircon.node.transport;

import java.util.List;
import org.zinder.zircon.core.host.TrafficClass;

/**
 * The order in which {@link UplinkScheduler} serves queues, highest first. A lower priority is refused earlier as the
 * node's backlog grows, so it cannot take the memory of a higher one.
 */
enum Priority {
    CONTROL(1, 20),
    /** Requests and acknowledgements, which must not wait behind chunks. */
    SMALL_FETCH(1, 18),
    FETCH(8, 16),
    INSERT(4, 10),
    REPAIR(2, 6);

    static final List<Priority> DESCENDING = List.of(values());

    private static final int MAX_SMALL_MESSAGE_BYTES = 2048;

    final int maxLinkQueueBytes;
    final int maxNodeBacklogBytes;

    Priority(int maxLinkQueueMebibytes, int maxNodeBacklogMebibytes) {
        this.maxLinkQueueBytes = maxLinkQueueMebibytes << 20;
        this.maxNodeBacklogBytes = maxNodeBacklogMebibytes << 20;
    }

    static Priority of(TrafficClass trafficClass, int sizeBytes) {
        return switch (trafficClass) {
            case CONTROL -> CONTROL;
            case FETCH -> sizeBytes <= MAX_SMALL_MESSAGE_BYTES ? SMALL_FETCH : FETCH;
            case INSERT -> INSERT;
            case REPAIR -> REPAIR;
        };
    }
}
