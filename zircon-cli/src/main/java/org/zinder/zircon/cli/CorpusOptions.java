package org.zinder.zircon.cli;

import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.node.config.Units;
import org.zinder.zircon.testbed.bench.CorpusPlan;
import org.zinder.zircon.testbed.load.RequestKind;
import picocli.CommandLine.Option;

/** What a benchmark preloads. Counts are for one host. */
final class CorpusOptions {
    private static final int DEFAULT_POPULAR_CHUNK_COUNT = 500;

    @Option(names = "--cold-chunks", paramLabel = "N", description = "Cold chunks. Default: as many as the run reads.")
    @Nullable
    Integer coldChunkCount;

    @Option(
            names = "--popular-chunks",
            paramLabel = "N",
            description = "Chunks of the Zipf distribution and the warm-up. Default: ${DEFAULT-VALUE}.")
    int popularChunkCount = DEFAULT_POPULAR_CHUNK_COUNT;

    @Option(names = "--documents", paramLabel = "N", description = "Documents. Default: as many as the run reads.")
    @Nullable
    Integer documentCount;

    @Option(names = "--video-files", paramLabel = "N", description = "Videos. Default: as many as the run reads.")
    @Nullable
    Integer videoCount;

    @Option(names = "--document-size", paramLabel = "SIZE", description = "Default: ${DEFAULT-VALUE}.")
    String documentSize = "7MB";

    @Option(names = "--video-size", paramLabel = "SIZE", description = "Default: ${DEFAULT-VALUE}.")
    String videoSize = "300MB";

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Determines all content; equal on all hosts. Default: random.")
    @Nullable
    Long seed;

    @Option(names = "--host-index", paramLabel = "N", description = "This host's index. Default: ${DEFAULT-VALUE}.")
    int hostIndex = 0;

    @Option(names = "--host-count", paramLabel = "N", description = "Number of hosts. Default: ${DEFAULT-VALUE}.")
    int hostCount = 1;

    CorpusPlan createPlan(ToIntFunction<RequestKind> requestCounts) {
        if (hostCount > 1 && seed == null) {
            throw new IllegalArgumentException("--host-count " + hostCount + " needs a --seed that all hosts share");
        }
        return new CorpusPlan(
                Objects.requireNonNullElseGet(seed, RandomGenerator.getDefault()::nextLong),
                hostIndex,
                hostCount,
                Objects.requireNonNullElse(coldChunkCount, requestCounts.applyAsInt(RequestKind.CHUNK)),
                popularChunkCount,
                Objects.requireNonNullElse(documentCount, requestCounts.applyAsInt(RequestKind.DOCUMENT)),
                Objects.requireNonNullElse(videoCount, requestCounts.applyAsInt(RequestKind.VIDEO)),
                requestCounts.applyAsInt(RequestKind.SEEK) > 0,
                requestCounts.applyAsInt(RequestKind.HOT_DOCUMENT) > 0,
                Units.parseBytes(documentSize),
                Units.parseBytes(videoSize));
    }
}
