package org.zinder.zircon.node.transport;

/** A node's traffic. Byte counts include IP and UDP headers, and rates cover the last second. */
public record TransportStatistics(
        long sentBytes,
        long receivedBytes,
        long sentBytesPerSecond,
        long receivedBytesPerSecond,
        int linkCount,
        long queuedBytes) {}
