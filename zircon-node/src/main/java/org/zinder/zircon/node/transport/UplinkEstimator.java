package org.zinder.zircon.node.transport;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures the uplink with packet trains to random peers. A peer's slow downlink or a false report affects one sample,
 * and the estimate is a quantile of several. Trains are sent only on a timer, so they reveal nothing about reading.
 */
final class UplinkEstimator {
    static final int DEFAULT_BYTES_PER_SECOND = 2_500_000;

    /** The rest of a measured uplink stays free, which keeps the router's queue empty for the household's traffic. */
    private static final double USABLE_SHARE = 0.95;

    private static final int MIN_BYTES_PER_SECOND = 32_000;
    private static final int MAX_BYTES_PER_SECOND = 125_000_000;
    private static final int MIN_SAMPLE_COUNT = 3;
    private static final int MAX_SAMPLE_COUNT = 9;

    /** Above the median, because the peers' downlinks and competing traffic can only lower a sample. */
    private static final double QUANTILE = 0.65;

    private static final int STARTUP_TRAIN_COUNT = 12;
    private static final long STARTUP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(900);
    private static final long STEADY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(120);
    private static final double TRAIN_SECONDS = 0.02;

    /** Fits the 100 ms queue of a 1.5 Mbit/s uplink. */
    private static final int MIN_TRAIN_LENGTH = 10;

    private static final int MAX_TRAIN_LENGTH = 26;

    private final DatagramPacer pacer;
    private final boolean isEnabled;
    private final ArrayDeque<Integer> samples = new ArrayDeque<>();
    private volatile int bytesPerSecond;
    private @Nullable QuicLink probedLink;
    private int trainCount;
    private long nextTrainNanos = System.nanoTime();

    /** A configured limit replaces the measurement. */
    UplinkEstimator(DatagramPacer pacer, OptionalLong limitBytesPerSecond) {
        this.pacer = pacer;
        this.isEnabled = limitBytesPerSecond.isEmpty();
        this.bytesPerSecond = Math.clamp(limitBytesPerSecond.orElse(DEFAULT_BYTES_PER_SECOND), 0, Integer.MAX_VALUE);
    }

    static int estimateCapacity(Collection<Integer> sampleRates) {
        int[] sorted = sampleRates.stream().mapToInt(Integer::intValue).sorted().toArray();
        return Math.clamp(sorted[(int) (sorted.length * QUANTILE)], MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
    }

    int getBytesPerSecond() {
        return bytesPerSecond;
    }

    void sendTrainIfDue(LinkTable links, long nowNanos) {
        if (!isEnabled || nowNanos - nextTrainNanos < 0) {
            return;
        }
        List<QuicLink> candidates = links.getLinks().stream()
                .filter(link -> link.isOpen() && !link.isLocal() && link.getQueuedBytes() == 0)
                .toList();
        if (!candidates.isEmpty()) {
            trainCount++;
            nextTrainNanos =
                    nowNanos + (trainCount < STARTUP_TRAIN_COUNT ? STARTUP_INTERVAL_NANOS : STEADY_INTERVAL_NANOS);
            sendTrain(candidates.get(ThreadLocalRandom.current().nextInt(candidates.size())));
        }
    }

    /** Only the peer that was probed last may report, and only once. */
    void recordResult(QuicLink link, int sampleBytesPerSecond) {
        if (!link.equals(probedLink)) {
            return;
        }
        probedLink = null;
        samples.add(sampleBytesPerSecond);
        if (samples.size() > MAX_SAMPLE_COUNT) {
            samples.remove();
        }
        if (samples.size() >= MIN_SAMPLE_COUNT) {
            bytesPerSecond = (int) (estimateCapacity(samples) * USABLE_SHARE);
            pacer.setRate(bytesPerSecond);
        }
    }

    private void sendTrain(QuicLink link) {
        probedLink = link;
        long lengthAtLastRate = (long)
                (Objects.requireNonNullElse(samples.peekLast(), 0) * TRAIN_SECONDS / DatagramFrame.Probe.WIRE_BYTES);
        int length = Math.clamp(lengthAtLastRate, MIN_TRAIN_LENGTH, MAX_TRAIN_LENGTH);
        List<DatagramFrame> probes = new ArrayList<>();
        for (int remainingCount = length - 1; remainingCount >= 0; remainingCount--) {
            probes.add(new DatagramFrame.Probe(trainCount & 0xff, remainingCount));
        }
        pacer.writeBurst(() -> link.sendFrames(probes));
    }
}
