package org.zinder.zircon.node.transport;

import io.netty.channel.EventLoop;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which bytes use the node's uplink next: the highest priority first, and links in turn within a priority. A
 * link keeps its turn until its message is complete, because a relay can forward only whole messages. Inserts and repair
 * have a guaranteed share.
 */
final class UplinkScheduler {
    /** After this many slices the event loop gets to read from the socket. */
    private static final int MAX_SLICES_PER_TASK = 16;

    private static final List<Priority> GUARANTEED_PRIORITIES = List.of(Priority.INSERT, Priority.REPAIR);

    private final EventLoop eventLoop;
    private final DatagramPacer pacer;
    private final RedundancyEncoder redundancy;
    private final CodecPair codecs;
    private final Map<Priority, Rotation> rotations = new EnumMap<>(Priority.class);
    private long backlogBytes;
    private boolean isTaskPending;

    UplinkScheduler(EventLoop eventLoop, DatagramPacer pacer, RedundancyEncoder redundancy, CodecPair codecs) {
        this.codecs = codecs;
        this.eventLoop = eventLoop;
        this.pacer = pacer;
        this.redundancy = redundancy;
        pacer.setCapacityListener(this::writeSlices);
    }

    int countWaitingGroups(Priority priority) {
        return getRotation(priority).countGroups();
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
        getRotation(queue.priority).add(queue);
        submitTask();
    }

    private Rotation getRotation(Priority priority) {
        return rotations.computeIfAbsent(priority, unused -> new Rotation());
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
            Rotation rotation = selectRotation();
            if (rotation == null || !pacer.requestCapacity()) {
                return;
            }
            codecs.endBatch();
            writeSlice(rotation);
        }
        submitTask();
    }

    private @Nullable Rotation selectRotation() {
        for (Priority priority : GUARANTEED_PRIORITIES) {
            Rotation rotation = getRotation(priority);
            if (!rotation.isEmpty() && rotation.isBelowShare(getSliceBytes(rotation.getFirst()))) {
                return rotation;
            }
        }
        for (Priority priority : Priority.DESCENDING) {
            Rotation rotation = getRotation(priority);
            if (!rotation.isEmpty()) {
                return rotation;
            }
        }
        return null;
    }

    private int getSliceBytes(SendQueue queue) {
        return pacer.getSliceBytes(queue.link.isLocal());
    }

    private void writeSlice(Rotation rotation) {
        SendQueue queue = rotation.getFirst();
        if (queue.isReady()) {
            try {
                recordSlice(queue.priority, queue.writeSlice(getSliceBytes(queue)));
            } catch (RuntimeException e) {
                queue.link.fail(
                        "a message could not be written: " + e.getClass().getName());
            }
            redundancy.finishGroup(queue.link);
            pacer.flush();
        }
        queue.isScheduled = queue.isReady();
        if (!queue.isScheduled || !queue.hasUnfinishedBatch()) {
            rotation.endTurn(queue.isScheduled);
        }
    }

    private void recordSlice(Priority served, int sliceBytes) {
        for (Priority priority : GUARANTEED_PRIORITIES) {
            if (priority == served) {
                getRotation(priority).recordOwnSlice(sliceBytes);
            } else {
                getRotation(priority).recordOvertakingSlice(sliceBytes);
            }
        }
    }
}
