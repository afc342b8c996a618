package org.zinder.zircon.node.runtime;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Requests a full collection whenever the heap has grown. Chunks in flight outlive the young generation, and the serial
 * collector of JDK 25 expands the old one up to {@code -Xmx} before it collects it. See journal/cpu-and-memory.md.
 */
final class HeapTrimmer implements Runnable {
    /** Set by {@code node.options}. Other collectors, and an application that embeds a node, size their own heap. */
    private static final String ENABLED_PROPERTY = "zircon.heap.trim";

    /** A full collection pauses the node, so a lower value costs latency. */
    static final long MAX_GROWTH_BYTES = 12 << 20;

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    /** Five minutes. After that any growth is collected, or slow garbage would stay for an hour (journal/soak.md). */
    static final int MAX_CHECKS_BETWEEN_COLLECTIONS = 1200;

    private final LongSupplier committedBytes;
    private final Runnable collector;
    private long collectedBytes;
    private long checkCount;

    HeapTrimmer(LongSupplier committedBytes, Runnable collector) {
        this.committedBytes = committedBytes;
        this.collector = collector;
        this.collectedBytes = committedBytes.getAsLong();
    }

    /** The checks end when the result is closed. It has no thread unless {@link #ENABLED_PROPERTY} is true. */
    static ScheduledExecutorService startIfEnabled() {
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("zircon-heap").daemon().factory());
        if (Boolean.getBoolean(ENABLED_PROPERTY)) {
            HeapTrimmer trimmer = new HeapTrimmer(Runtime.getRuntime()::totalMemory, System::gc);
            long intervalNanos = CHECK_INTERVAL.toNanos();
            var unused = executor.scheduleWithFixedDelay(trimmer, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
        }
        return executor;
    }

    @Override
    public void run() {
        long allowedGrowthBytes = ++checkCount < MAX_CHECKS_BETWEEN_COLLECTIONS ? MAX_GROWTH_BYTES : 0;
        if (committedBytes.getAsLong() > collectedBytes + allowedGrowthBytes) {
            collector.run();
            checkCount = 0;
            collectedBytes = committedBytes.getAsLong();
        }
    }
}
