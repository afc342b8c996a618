package org.zinder.zircon.testbed.simulation;

import java.util.random.RandomGenerator;

/** One event loop that many nodes share. It works first come, first served, and all work is counted in packets. */
final class SharedCore {
    /** The slowest machines of a cluster were half as fast as the fastest. */
    private static final double MIN_COST_FACTOR = 2.0 / 3;

    private static final double MAX_COST_FACTOR = 4.0 / 3;

    /**
     * Most of a packet's cost is waking the thread, which a busy core saves. A chunk costs 5 ms alone on a link, and
     * 1.3 ms inside a document (journal/cpu-and-memory.md).
     */
    private static final double BUSY_COST_FACTOR = 0.26;

    final NodeShard shard;

    private final long packetNanos;
    private long busyUntilNanos;

    SharedCore(NodeShard shard, long meanPacketNanos, RandomGenerator random) {
        this.shard = shard;
        this.packetNanos = (long) (meanPacketNanos * random.nextDouble(MIN_COST_FACTOR, MAX_COST_FACTOR));
    }

    /** The time that the work in the queue needs. */
    long getBacklogNanos() {
        return Math.max(0, busyUntilNanos - shard.events.getNanoTime());
    }

    /** Queues a message. Its first packet includes the protocol's work, which a busy core does not save. */
    long addMessage(int packetCount) {
        return addWork(1 + (packetCount - 1) * getBatchingFactor());
    }

    void addKeepalives(double packetCount) {
        addWork(packetCount * getBatchingFactor());
    }

    /**
     * Queues the work for {@code packetCount} packets, and returns when the core reaches it. A chunk is not delayed by
     * its own work, which overlaps with its transmission.
     */
    long addWork(double packetCount) {
        long startNanos = Math.max(busyUntilNanos, shard.events.getNanoTime());
        long workNanos = (long) (packetCount * packetNanos);
        busyUntilNanos = startNanos + workNanos;
        shard.statistics.cpuNanos += workNanos;
        return startNanos;
    }

    private double getBatchingFactor() {
        return getBacklogNanos() > 0 ? BUSY_COST_FACTOR : 1;
    }
}
