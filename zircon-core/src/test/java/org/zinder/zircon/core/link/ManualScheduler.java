package org.zinder.zircon.core.link;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.host.Scheduler;

/** A clock that advances only inside {@link #runFor}. */
public final class ManualScheduler implements Scheduler {
    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::dueAtNanos).thenComparingLong(Timer::sequenceNumber));
    private long nowNanos;
    private long nextSequenceNumber;

    private record Timer(long dueAtNanos, long sequenceNumber, Runnable task) {}

    @Override
    public long getNanoTime() {
        return nowNanos;
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        Timer timer = new Timer(nowNanos + delayNanos, nextSequenceNumber++, task);
        timers.add(timer);
        return () -> timers.remove(timer);
    }

    public void runFor(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (timers.peek() instanceof Timer timer && timer.dueAtNanos() <= endNanos) {
            timers.remove();
            nowNanos = timer.dueAtNanos();
            timer.task().run();
        }
        nowNanos = endNanos;
    }
}
