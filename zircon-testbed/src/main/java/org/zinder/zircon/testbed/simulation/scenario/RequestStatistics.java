package org.zinder.zircon.testbed.simulation.scenario;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.testbed.simulation.report.Latency;

/** The latencies and answers of a set of requests. A failure is an infinite wait. */
final class RequestStatistics {
    private static final int FAILED = Integer.MAX_VALUE;
    private static final int PROMISED_MILLIS = 5_000;

    final FetchCounts counts = new FetchCounts();

    private final Map<RequestKind, IntArrayList> millisByKind = new EnumMap<>(RequestKind.class);

    void addRequest(UserRequest request) {
        counts.add(request.counts);
        addSample(request.kind, request.startNanos, request.successNanos);
        if (request.kind == RequestKind.VIDEO || request.kind == RequestKind.SLOW_READER_VIDEO) {
            addSample(RequestKind.FIRST_MEGABYTE, request.startNanos, request.firstMegabyteNanos);
        }
    }

    void add(RequestStatistics other) {
        counts.add(other.counts);
        other.millisByKind.forEach((kind, samples) -> getSamples(kind).addAll(samples));
    }

    /** The summaries of the kinds that have samples, by name. */
    Map<String, Latency> summarizeKinds() {
        Map<String, Latency> summaries = new LinkedHashMap<>();
        millisByKind.forEach((kind, samples) -> summaries.put(kind.toString(), summarizeSamples(samples)));
        return summaries;
    }

    /** Returns null if {@code kind} has no samples. */
    @Nullable
    Double computeMeasure(RequestKind kind, ToDoubleFunction<Latency> measure) {
        IntArrayList samples = millisByKind.get(kind);
        return samples == null ? null : measure.applyAsDouble(summarizeSamples(samples));
    }

    private void addSample(RequestKind kind, long startNanos, long endNanos) {
        getSamples(kind)
                .add(endNanos == UserRequest.NEVER ? FAILED : (int) Math.ceilDiv(endNanos - startNanos, 1_000_000));
    }

    private IntArrayList getSamples(RequestKind kind) {
        return millisByKind.computeIfAbsent(kind, _ -> new IntArrayList());
    }

    private static Latency summarizeSamples(IntArrayList samples) {
        int[] sorted = samples.intStream().sorted().toArray();
        return new Latency(
                sorted.length,
                Arrays.stream(sorted).filter(millis -> millis == FAILED).count(),
                getPercentile(sorted, 500),
                getPercentile(sorted, 950),
                getPercentile(sorted, 990),
                getPercentile(sorted, 999),
                (double) Arrays.stream(sorted)
                                .filter(millis -> millis <= PROMISED_MILLIS)
                                .count()
                        / sorted.length);
    }

    /** The nearest-rank percentile. */
    private static double getPercentile(int[] sorted, long permille) {
        int millis = sorted[(int) Math.ceilDiv(sorted.length * permille, 1000) - 1];
        return millis == FAILED ? Double.POSITIVE_INFINITY : millis;
    }
}
