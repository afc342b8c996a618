package org.zinder.zircon.node.transport;

import java.util.OptionalInt;

/** Measures probes that a peer sent back to back. The slowest link on the path spreads them out to its own rate. */
final class PacketTrain {
    private static final int MIN_RECEIVED_PROBES = 6;

    private int trainId = -1;
    private int receivedCount;
    private long startNanos;

    /** Returns the arrival rate in bytes per second once the train's last probe has arrived. */
    OptionalInt recordProbe(DatagramFrame.Probe probe, long nowNanos) {
        if (probe.trainId() != trainId) {
            trainId = probe.trainId();
            receivedCount = 0;
            startNanos = nowNanos;
        }
        receivedCount++;
        if (probe.remainingCount() > 0) {
            return OptionalInt.empty();
        }
        trainId = -1;
        if (receivedCount < MIN_RECEIVED_PROBES) {
            return OptionalInt.empty();
        }
        double elapsedSeconds = Math.max(1, nowNanos - startNanos) / 1e9;
        return OptionalInt.of((int) ((receivedCount - 1.0) * DatagramFrame.Probe.WIRE_BYTES / elapsedSeconds));
    }
}
