package org.zinder.zircon.node.transport;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Interrupt moderation for an event loop. The datagrams of a chunk arrive 0.6 ms apart from a 20 Mbit/s uplink, and a
 * wakeup costs more CPU than a datagram. While a message is incomplete, an idle loop therefore sleeps for {@link #DELAY}
 * and then reads what has arrived. See journal/cpu-and-memory.md.
 */
final class WakeupCoalescer implements SelectStrategy {
    /** The most that a datagram, a timer or a task is delayed. It must be less than the pacer's burst. */
    static final Duration DELAY = Duration.ofMillis(2);

    /** Longer than the gap between two probes of a train. */
    static final Duration SUSPENSION = Duration.ofMillis(20);

    private static final ThreadLocal<WakeupCoalescer> CURRENT =
            ThreadLocal.withInitial(() -> new WakeupCoalescer(System::nanoTime, LockSupport::parkNanos));

    private final LongSupplier clock;
    private final LongConsumer sleeper;
    private boolean isDelayRequested;
    private long resumptionNanos;

    /** {@code clock} and {@code sleeper} use nanoseconds. */
    WakeupCoalescer(LongSupplier clock, LongConsumer sleeper) {
        this.clock = clock;
        this.sleeper = sleeper;
        this.resumptionNanos = clock.getAsLong();
    }

    /** Must be called on the event loop. */
    static WakeupCoalescer getCurrent() {
        return CURRENT.get();
    }

    /** Applies to the next time that the loop is idle. */
    void setDelayRequested(boolean isRequested) {
        isDelayRequested = isRequested;
    }

    /** Keeps the arrival times of the next datagrams exact. */
    void suspend() {
        resumptionNanos = clock.getAsLong() + SUSPENSION.toNanos();
    }

    @Override
    public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
        if (hasTasks) {
            return selectNow.get();
        }
        boolean isDelayed = isDelayRequested && clock.getAsLong() - resumptionNanos >= 0;
        isDelayRequested = false;
        if (!isDelayed) {
            return SELECT;
        }
        sleeper.accept(DELAY.toNanos());
        return selectNow.get();
    }
}
