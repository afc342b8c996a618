package org.zinder.zircon.testbed.simulation.engine;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The clock and event queue of a group of nodes: a hashed timing wheel with one bucket per window, and a heap of
 * primitive keys for the current window only. Events of equal time run in the order in which they were scheduled.
 */
public final class Shard {
    private static final int BUCKET_COUNT = 4096;

    private final int index;
    private final long windowNanos;
    private final @Nullable Event[] buckets = new Event[BUCKET_COUNT];

    /** Events for other shards, by window parity and destination. One parity is written while the other is drained. */
    private final @Nullable Event[][] outboxes = new Event[2][Engine.SHARD_COUNT];

    /** Each key is the offset of an event in the window, then its index in {@link #windowEvents}. */
    private final LongHeapPriorityQueue windowKeys = new LongHeapPriorityQueue();

    private final List<Event> windowEvents = new ArrayList<>();
    private final List<Event> movingEvents = new ArrayList<>();
    private long windowIndex;
    private long nowNanos;
    private long loadedEndNanos;
    private long eventCount;

    Shard(int index, long windowNanos, long windowIndex) {
        this.index = index;
        this.windowNanos = windowNanos;
        this.windowIndex = windowIndex;
        this.nowNanos = windowIndex * windowNanos;
    }

    public int getIndex() {
        return index;
    }

    public long getNanoTime() {
        return nowNanos;
    }

    /** Schedules {@code event} on this shard. {@code timeNanos} must not be in the past. */
    public void schedule(Event event, long timeNanos) {
        event.timeNanos = timeNanos;
        if (timeNanos < loadedEndNanos) {
            addToWindow(event);
        } else {
            addToWheel(event);
        }
    }

    /** Schedules {@code event} on any shard, at least one window from now. */
    public void post(int shardIndex, Event event, long timeNanos) {
        if (timeNanos - nowNanos < windowNanos) {
            throw new IllegalArgumentException(
                    "delay of " + (timeNanos - nowNanos) + " ns is below the window of " + windowNanos + " ns");
        }
        @Nullable Event[] outbox = outboxes[(int) windowIndex & 1];
        event.timeNanos = timeNanos;
        event.next = outbox[shardIndex];
        outbox[shardIndex] = event;
    }

    /** Removes {@code event} from the wheel. An event that is due in the running window stays, and runs. */
    public void unschedule(Event event) {
        Event previous = event.previous;
        Event next = event.next;
        if (previous != null) {
            previous.next = next;
        } else if (buckets[getBucketIndex(event)] == event) {
            buckets[getBucketIndex(event)] = next;
        }
        if (next != null) {
            next.previous = previous;
        }
        event.previous = null;
        event.next = null;
    }

    long getEventCount() {
        return eventCount;
    }

    void runWindow(List<Shard> shards) {
        drainOutboxes(shards);
        loadBucket();
        while (!windowKeys.isEmpty()) {
            Event event = windowEvents.get((int) windowKeys.dequeueLong());
            nowNanos = event.timeNanos;
            event.run();
        }
        eventCount += windowEvents.size();
        windowEvents.clear();
        windowIndex++;
        nowNanos = loadedEndNanos;
    }

    private void drainOutboxes(List<Shard> shards) {
        int parity = (int) ~windowIndex & 1;
        for (int sourceIndex = 0; sourceIndex < shards.size(); sourceIndex++) {
            @Nullable Event[] outbox = shards.get(sourceIndex).outboxes[parity];
            Event event = outbox[index];
            if (event != null) {
                outbox[index] = null;
                movingEvents.add(event);
            }
        }
        for (Event first : movingEvents) {
            for (Event event = first, next; event != null; event = next) {
                next = event.next;
                addToWheel(event);
            }
        }
        movingEvents.clear();
    }

    private void loadBucket() {
        loadedEndNanos = nowNanos + windowNanos;
        int bucketIndex = (int) (windowIndex % BUCKET_COUNT);
        Event event = buckets[bucketIndex];
        buckets[bucketIndex] = null;
        while (event != null) {
            Event next = event.next;
            event.next = null;
            event.previous = null;
            movingEvents.add(event);
            event = next;
        }
        // A bucket is a stack, so the reverse order is the scheduling order.
        while (!movingEvents.isEmpty()) {
            Event loaded = movingEvents.removeLast();
            schedule(loaded, loaded.timeNanos);
        }
    }

    private void addToWindow(Event event) {
        long offsetNanos = event.timeNanos - (loadedEndNanos - windowNanos);
        windowKeys.enqueue(offsetNanos << Integer.SIZE | windowEvents.size());
        windowEvents.add(event);
    }

    private void addToWheel(Event event) {
        int bucketIndex = getBucketIndex(event);
        Event first = buckets[bucketIndex];
        if (first != null) {
            first.previous = event;
        }
        event.next = first;
        buckets[bucketIndex] = event;
    }

    private int getBucketIndex(Event event) {
        return (int) (event.timeNanos / windowNanos) & (BUCKET_COUNT - 1);
    }
}
