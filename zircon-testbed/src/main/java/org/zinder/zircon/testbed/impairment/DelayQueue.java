package org.zinder.zircon.testbed.impairment;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Holds items until their due times, with one timer for all of them. Items with equal times keep their order. */
final class DelayQueue<T> {
    /** The least time between two timers. It bounds the CPU cost, and adds half of itself to the mean delay in a burst. */
    private static final long TIMER_RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final EventLoop eventLoop;
    private final ObjLongConsumer<T> consumer;
    private final Runnable batchListener;
    private final PriorityQueue<Entry<T>> entries = new PriorityQueue<>();
    private long sequenceNumber;
    private @Nullable Future<?> timer;
    private long timerNanos;
    private long holdEndNanos = Long.MIN_VALUE;

    /** {@code consumer} receives each item with its due time, and {@code batchListener} runs after each timer. */
    DelayQueue(EventLoop eventLoop, ObjLongConsumer<T> consumer, Runnable batchListener) {
        this.eventLoop = eventLoop;
        this.consumer = consumer;
        this.batchListener = batchListener;
    }

    void add(T item, long dueNanos) {
        entries.add(new Entry<>(item, dueNanos, sequenceNumber++));
        scheduleTimer(dueNanos);
    }

    /** Runs no timer before {@code endNanos}. The items keep their due times. */
    void holdUntil(long endNanos) {
        holdEndNanos = endNanos;
        if (timer != null && timerNanos < endNanos) {
            timer.cancel(false);
            timer = null;
            scheduleTimer(endNanos);
        }
    }

    /** Passes {@code item} on without a timer, and without the batch listener, if it is due and none precedes it. */
    void addOrRelease(T item, long dueNanos) {
        if (entries.isEmpty() && dueNanos <= eventLoop.ticker().nanoTime()) {
            consumer.accept(item, dueNanos);
        } else {
            add(item, dueNanos);
        }
    }

    /** Passes all items to {@code discarder} at once, in order. */
    void drain(Consumer<T> discarder) {
        while (!entries.isEmpty()) {
            discarder.accept(entries.remove().item());
        }
    }

    private void scheduleTimer(long earliestNanos) {
        long dueNanos = Math.max(earliestNanos, holdEndNanos);
        if (timer != null) {
            if (timerNanos <= dueNanos + TIMER_RESOLUTION_NANOS) {
                return;
            }
            timer.cancel(false);
        }
        timerNanos = dueNanos;
        timer = eventLoop.schedule(this::onTimer, dueNanos - eventLoop.ticker().nanoTime(), TimeUnit.NANOSECONDS);
    }

    private void onTimer() {
        timer = null;
        long nowNanos = eventLoop.ticker().nanoTime();
        while (!entries.isEmpty() && entries.element().dueNanos() <= nowNanos) {
            Entry<T> entry = entries.remove();
            consumer.accept(entry.item(), entry.dueNanos());
        }
        batchListener.run();
        if (!entries.isEmpty()) {
            scheduleTimer(Math.max(entries.element().dueNanos(), nowNanos + TIMER_RESOLUTION_NANOS));
        }
    }

    private record Entry<T>(T item, long dueNanos, long sequenceNumber) implements Comparable<Entry<T>> {
        @Override
        public int compareTo(Entry<T> other) {
            int order = Long.compare(dueNanos, other.dueNanos);
            return order != 0 ? order : Long.compare(sequenceNumber, other.sequenceNumber);
        }
    }
}
