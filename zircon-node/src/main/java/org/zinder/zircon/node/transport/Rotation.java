package org.zinder.zircon.node.transport;

import java.util.ArrayDeque;
import org.zinder.zircon.core.host.TrafficClass;

/** The waiting queues of one priority. Link groups take turns, and so do the links of a group. */
final class Rotation {
    private static final int OVERTAKING_BYTES_PER_BYTE = TrafficClass.TURNS_PER_GUARANTEED_TURN - 1;

    private final ArrayDeque<ArrayDeque<SendQueue>> groups = new ArrayDeque<>();

    /** The bytes that other priorities sent while this one waited, less those that its own slices have offset. */
    private long overtakingBytes;

    boolean isEmpty() {
        return groups.isEmpty();
    }

    int countGroups() {
        return groups.size();
    }

    void add(SendQueue queue) {
        ArrayDeque<SendQueue> group = queue.link.getGroup().getScheduledQueues(queue.priority);
        if (group.isEmpty()) {
            groups.addLast(group);
        }
        group.addLast(queue);
    }

    SendQueue getFirst() {
        return groups.element().element();
    }

    /** Removes the first queue. With {@code isStillWaiting} it gets a later turn. */
    void endTurn(boolean isStillWaiting) {
        ArrayDeque<SendQueue> group = groups.remove();
        SendQueue queue = group.remove();
        if (isStillWaiting) {
            group.addLast(queue);
        }
        if (!group.isEmpty()) {
            groups.addLast(group);
        }
    }

    /** Whether a slice of {@code sliceBytes} lies within this priority's guaranteed share. */
    boolean isBelowShare(int sliceBytes) {
        return overtakingBytes >= (long) OVERTAKING_BYTES_PER_BYTE * sliceBytes;
    }

    void recordOvertakingSlice(int sliceBytes) {
        overtakingBytes = isEmpty() ? 0 : overtakingBytes + sliceBytes;
    }

    void recordOwnSlice(int sliceBytes) {
        overtakingBytes = Math.max(0, overtakingBytes - (long) OVERTAKING_BYTES_PER_BYTE * sliceBytes);
    }
}
