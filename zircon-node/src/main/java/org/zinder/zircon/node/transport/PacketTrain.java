package org.zinder.zircon.node.transport;

import java.util.OptionalInt;

/** Measures probes that a peer sent back to back. The slowest link on the path spreads them out to its own rate. */
final class PacketTrain {
    private static final int MIN_RECEIVED_PROBES = 6;

    private int trainId = -1;
    private int receivedCount;
    private long startNanos;
    private double timeSum;
    private double indexTimeSum;

    /** Returns the arrival rate in bytes per second once the train's last probe has arrived. */
    OptionalInt recordProbe(DatagramFrame.Probe probe, long nowNanos) {
        if (probe.trainId() != trainId) {
            trainId = probe.trainId();
            receivedCount = 0;
            startNanos = nowNanos;
            timeSum = 0;
            indexTimeSum = 0;
        }
        double elapsedSeconds = (nowNanos - startNanos) / 1e9;
        timeSum += elapsedSeconds;
        indexTimeSum += receivedCount * elapsedSeconds;
        receivedCount++;
        if (probe.remainingCount() > 0) {
            return OptionalInt.empty();
        }
        trainId = -1;
        return receivedCount < MIN_RECEIVED_PROBES
                ? OptionalInt.empty()
                : OptionalInt.of((int) (DatagramFrame.Probe.WIRE_BYTES / Math.max(1e-9, computeSpacingSeconds())));
    }

    /** The least-squares slope of arrival time over arrival index, which one late probe hardly changes. */
    private double computeSpacingSeconds() {
        double count = receivedCount;
        return (indexTimeSum - timeSum * (count - 1) / 2) / (count * (count * count - 1) / 12);
    }
}
