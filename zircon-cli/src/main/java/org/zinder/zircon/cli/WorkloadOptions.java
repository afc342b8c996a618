package org.zinder.zircon.cli;

import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.testbed.bench.RequestKind;
import org.zinder.zircon.testbed.bench.Workload;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The load and faults of a benchmark. Rates are requests per second from this host. */
final class WorkloadOptions {
    /** Keeps 0.1 per second over 30 s at 3 requests, although the product of the doubles exceeds 3. */
    private static final double ROUNDING_TOLERANCE = 1e-6;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "Length of the measured load. Default: 60s.")
    Duration duration = Duration.ofMinutes(1);

    @Option(names = "--cold-rate", paramLabel = "N", description = "Cold chunks per second. Default: ${DEFAULT-VALUE}.")
    double coldRate = 20;

    @Option(
            names = "--zipf-rate",
            paramLabel = "N",
            description = "Popular chunks per second. Default: ${DEFAULT-VALUE}.")
    double zipfRate = 10;

    @Option(
            names = "--document-rate",
            paramLabel = "N",
            description = "Cold documents per second. Default: ${DEFAULT-VALUE}.")
    double documentRate = 0.1;

    @Option(
            names = "--insert-rate",
            paramLabel = "N",
            description = "Chunk inserts per second. Default: ${DEFAULT-VALUE}.")
    double insertRate = 1;

    @Option(names = "--publish-rate", paramLabel = "N", description = "New documents per second. Default: 0.")
    double publishRate = 0;

    @Option(
            names = "--hot-rate",
            paramLabel = "N",
            description = "Downloads of one hot document per second. Default: 0.")
    double hotRate = 0;

    @Option(
            names = "--hot-link",
            paramLabel = "LINK",
            description = "The hot document's link, as host 0's preload prints it.")
    @Nullable
    String hotLink;

    @Option(names = "--videos", paramLabel = "N", description = "Whole videos to download. Default: 0.")
    int videoCount = 0;

    @Option(
            names = "--seeks",
            paramLabel = "N",
            description = "One-megabyte ranges to read from a further video. Default: 0.")
    int seekCount = 0;

    @Option(
            names = "--warm-up",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "Unmeasured load before the start. Default: 10s.")
    Duration warmUpDuration = Duration.ofSeconds(10);

    @Option(
            names = "--idle",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "Length of each of the two measurements of idle CPU use. Default: 10s.")
    Duration idleDuration = Duration.ofSeconds(10);

    @Option(
            names = "--start-at",
            paramLabel = "INSTANT",
            description = "Start of the measured load, such as 2030-01-31T12:00:00Z; equal on all hosts.")
    @Nullable
    Instant startAt;

    @Option(
            names = "--phase",
            paramLabel = "NAME=TIME",
            description = "Report the requests from TIME after the start as phase NAME. Repeatable.")
    Map<String, String> phaseOffsets = new LinkedHashMap<>();

    @Option(
            names = "--kill-fifth-at",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "Crash a fifth of the nodes then, and report the following minute as a phase.")
    @Nullable
    Duration killFifthAt;

    @Mixin
    ChurnOptions churn = new ChurnOptions();

    Workload createWorkload() {
        Map<String, Duration> phases = new LinkedHashMap<>();
        phaseOffsets.forEach((name, offset) -> phases.put(name, parseOffset(name, offset)));
        return new Workload(
                Map.of(
                        RequestKind.COLD_CHUNK, computeCount(coldRate),
                        RequestKind.POPULAR_CHUNK, computeCount(zipfRate),
                        RequestKind.DOCUMENT, computeCount(documentRate),
                        RequestKind.INSERT, computeCount(insertRate),
                        RequestKind.PUBLISH, computeCount(publishRate),
                        RequestKind.HOT_FILE, computeCount(hotRate),
                        RequestKind.VIDEO, videoCount,
                        RequestKind.SEEK, seekCount),
                duration,
                warmUpDuration,
                idleDuration,
                startAt,
                phases,
                killFifthAt,
                churn.findChurn().orElse(null),
                hotLink == null ? null : FileLink.parse(hotLink).toUri());
    }

    /** Rounds up, so that a positive rate gives at least one request. */
    private int computeCount(double perSecond) {
        if (!(perSecond >= 0)) {
            throw new IllegalArgumentException("a rate must be at least 0, got " + perSecond);
        }
        return (int) Math.ceil(perSecond * duration.toSeconds() - ROUNDING_TOLERANCE);
    }

    private static Duration parseOffset(String name, String offset) {
        try {
            return new DurationConverter().convert(offset);
        } catch (TypeConversionException e) {
            throw new IllegalArgumentException("--phase " + name + ": " + e.getMessage(), e);
        }
    }
}
