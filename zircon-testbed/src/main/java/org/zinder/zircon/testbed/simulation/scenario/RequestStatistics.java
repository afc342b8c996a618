package org.zinder.zircon.testbed.simulation.scenario;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.testbed.load.LatencyDistribution;
import org.zinder.zircon.testbed.load.RequestKind;
import org.zinder.zircon.testbed.simulation.report.Latency;

/** The latencies and answers of a set of requests. A failure is an infinite wait. */
final class RequestStatistics {
    final FetchCounts counts = new FetchCounts();

    private final Map<RequestKind, LatencyDistribution> millisByKind = new EnumMap<>(RequestKind.class);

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
        millisByKind.forEach((kind, samples) -> summaries.put(kind.getLabel(), summarizeSamples(samples)));
        return summaries;
    }

    /** Returns null if {@code kind} has no samples. */
    @Nullable
    Double computeMeasure(RequestKind kind, ToDoubleFunction<Latency> measure) {
        LatencyDistribution samples = millisByKind.get(kind);
        return samples == null ? null : measure.applyAsDouble(summarizeSamples(samples));
    }

    private void addSample(RequestKind kind, long startNanos, long endNanos) {
        if (endNanos == UserRequest.NEVER) {
            getSamples(kind).addFailures(1);
        } else {
            getSamples(kind).addSuccess((int) Math.ceilDiv(endNanos - startNanos, 1_000_000));
        }
    }

    private LatencyDistribution getSamples(RequestKind kind) {
        return millisByKind.computeIfAbsent(kind, _ -> new LatencyDistribution());
    }

    private static Latency summarizeSamples(LatencyDistribution samples) {
        return new Latency(
                samples.getCount(),
                samples.getFailedCount(),
                samples.findQuantileMillis(500),
                samples.findQuantileMillis(950),
                samples.findQuantileMillis(990),
                samples.findQuantileMillis(999),
                samples.computeShareWithin5Seconds());
    }
}
