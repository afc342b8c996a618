package org.zinder.zircon.node.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.TrafficClass;

/**
 * Decides which bytes use the node's uplink next: the highest priority first, and links in turn within a priority. A
 * link keeps its turn until its message is complete, because a relay can forward only whole messages.
 */
final class UplinkScheduler {
    /** After this many slices the event loop gets to read from the socket. */
    private static final int MAX_SLICES_PER_TASK = 16;

    private final EventLoop eventLoop;
    private final DatagramPacer pacer;
    private final RedundancyEncoder redundancy;
    private final CodecPair codecs;
    private final Map<Priority, ArrayDeque<SendQueue>> rotations = new EnumMap<>(Priority.class);
    private long backlogBytes;
    private int contestedSliceCount;
    private boolean isTaskPending;

    UplinkScheduler(EventLoop eventLoop, DatagramPacer pacer, RedundancyEncoder redundancy, CodecPair codecs) {
        this.codecs = codecs;
        this.eventLoop = eventLoop;
        this.pacer = pacer;
        this.redundancy = redundancy;
        pacer.setCapacityListener(this::writeSlices);
    }

    int countQueues(Priority priority) {
        return getRotation(priority).size();
    }

    long getBacklogBytes() {
        return backlogBytes;
    }

    void addBacklogBytes(long deltaBytes) {
        backlogBytes += deltaBytes;
    }

    /** Writing waits for the end of the current task, so that the messages of one task share datagrams. */
    void schedule(SendQueue queue) {
        if (queue.isScheduled || !queue.isReady()) {
            return;
        }
        queue.isScheduled = true;
        getRotation(queue.priority).addLast(queue);
        submitTask();
    }

    private ArrayDeque<SendQueue> getRotation(Priority priority) {
        return rotations.computeIfAbsent(priority, unused -> new ArrayDeque<>());
    }

    private void submitTask() {
        if (!isTaskPending) {
            isTaskPending = true;
            eventLoop.execute(() -> {
                isTaskPending = false;
                writeSlices();
            });
        }
    }

    private void writeSlices() {
        for (int sliceCount = 0; sliceCount < MAX_SLICES_PER_TASK; sliceCount++) {
            ArrayDeque<SendQueue> rotation = findFirstRotation();
            if (rotation == null || !pacer.requestCapacity()) {
                return;
            }
            codecs.endBatch();
            writeSlice(shareWithInserts(rotation));
        }
        submitTask();
    }

    private @Nullable ArrayDeque<SendQueue> findFirstRotation() {
        for (Priority priority : Priority.DESCENDING) {
            ArrayDeque<SendQueue> rotation = getRotation(priority);
            if (!rotation.isEmpty()) {
                return rotation;
            }
        }
        return null;
    }

    private ArrayDeque<SendQueue> shareWithInserts(ArrayDeque<SendQueue> firstRotation) {
        ArrayDeque<SendQueue> inserts = getRotation(Priority.INSERT);
        if (inserts.isEmpty() || firstRotation.element().priority != Priority.FETCH) {
            return firstRotation;
        }
        contestedSliceCount = (contestedSliceCount + 1) % TrafficClass.TURNS_PER_INSERT_TURN;
        return contestedSliceCount == 0 ? inserts : firstRotation;
    }

    private void writeSlice(ArrayDeque<SendQueue> rotation) {
        SendQueue queue = rotation.remove();
        if (queue.isReady()) {
            try {
                queue.writeSlice(pacer.getSliceBytes(queue.link.isLocal()));
            } catch (RuntimeException e) {
                queue.link.fail(
                        "a message could not be written: " + e.getClass().getName());
            }
            redundancy.finishGroup(queue.link);
            pacer.flush();
        }
        if (!queue.isReady()) {
            queue.isScheduled = false;
        } else if (queue.hasUnfinishedBatch()) {
            rotation.addFirst(queue);
        } else {
            rotation.addLast(queue);
        }
    }
}
