package org.zinder.zircon.testbed.bench;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Limits the mean rate at which transfers start. Each starts at a random point of its slot, so hosts do not align. */
final class TransferPacer {
    /** A video that started at the end of its slot would outlast all other transfers. */
    private static final long MAX_JITTER_NANOS = Duration.ofSeconds(20).toNanos();

    private final long bytesPerSecond;
    private long nextSlotNanos;

    TransferPacer(long bytesPerSecond, long nowNanos) {
        this.bytesPerSecond = bytesPerSecond;
        this.nextSlotNanos = nowNanos;
    }

    void waitForSlot(long sizeBytes) throws InterruptedException {
        Thread.sleep(reserveSlot(sizeBytes, System.nanoTime()));
    }

    /** Returns how long after {@code nowNanos} a transfer of {@code sizeBytes} may start. */
    synchronized Duration reserveSlot(long sizeBytes, long nowNanos) {
        long waitNanos = Math.max(0, nextSlotNanos - nowNanos);
        long slotNanos = Math.round(1e9 * sizeBytes / bytesPerSecond);
        nextSlotNanos = nowNanos + waitNanos + slotNanos;
        return Duration.ofNanos(
                waitNanos + ThreadLocalRandom.current().nextLong(Math.min(slotNanos, MAX_JITTER_NANOS) + 1));
    }
}
