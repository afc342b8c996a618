package org.zinder.zircon.testbed.bench;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.testbed.load.LatencyDistribution;
import org.zinder.zircon.testbed.load.RequestKind;

/** The rows of a report for one phase or interval: a latency distribution for each kind of request. */
final class LatencyTable {
    /** The row of all chunk fetches, to which the promise of 5 s applies. */
    static final String ALL_CHUNKS = "all-chunks";

    private final Map<RowKey, Row> rows =
            new TreeMap<>(Comparator.comparing(RowKey::kind).thenComparing(RowKey::reread));

    private record RowKey(RequestKind kind, boolean reread) {
        String getLabel() {
            return getRowName(kind) + (reread ? " (reread)" : "");
        }
    }

    static String getRowName(RequestKind kind) {
        return switch (kind) {
            case CHUNK -> "cold-chunk";
            case HOT_DOCUMENT -> "hot-file";
            case CHUNK_INSERT -> "insert";
            case DOCUMENT_INSERT -> "publish";
            default -> kind.getLabel();
        };
    }

    void addRequests(HistoryEntry.Requests requests) {
        HistoryEntry.Group group = requests.group();
        getRow(new RowKey(group.kind(), group.reread())).addRequests(group.outcome(), requests.latenciesMillis());
    }

    void addTable(LatencyTable other) {
        other.rows.forEach((key, row) -> getRow(key).addRow(row));
    }

    List<BenchReport.Latencies> summarizeRows() {
        Row allChunks = new Row();
        rows.forEach((key, row) -> {
            if (key.kind() == RequestKind.CHUNK || key.kind() == RequestKind.POPULAR_CHUNK) {
                allChunks.addRow(row);
            }
        });
        return Stream.concat(
                        allChunks.isEmpty() ? Stream.empty() : Stream.of(allChunks.summarize(ALL_CHUNKS)),
                        rows.entrySet().stream()
                                .map(entry -> entry.getValue()
                                        .summarize(entry.getKey().getLabel())))
                .toList();
    }

    private Row getRow(RowKey key) {
        return rows.computeIfAbsent(key, _ -> new Row());
    }

    private static final class Row {
        private final LatencyDistribution latencies = new LatencyDistribution();
        private long retryLaterCount;
        private long clientCrashedCount;

        void addRequests(Outcome outcome, List<Integer> latenciesMillis) {
            switch (outcome) {
                case OK -> latenciesMillis.forEach(latencies::addSuccess);
                case CLIENT_CRASHED -> clientCrashedCount += latenciesMillis.size();
                case RETRY_LATER, NOT_FOUND, WRONG_BYTES, ERROR -> latencies.addFailures(latenciesMillis.size());
            }
            retryLaterCount += outcome == Outcome.RETRY_LATER ? latenciesMillis.size() : 0;
        }

        void addRow(Row other) {
            latencies.addAll(other.latencies);
            retryLaterCount += other.retryLaterCount;
            clientCrashedCount += other.clientCrashedCount;
        }

        boolean isEmpty() {
            return latencies.getCount() + clientCrashedCount == 0;
        }

        BenchReport.Latencies summarize(String label) {
            return new BenchReport.Latencies(
                    label,
                    latencies.getCount(),
                    retryLaterCount,
                    latencies.getFailedCount() - retryLaterCount,
                    clientCrashedCount,
                    findFiniteQuantile(500),
                    findFiniteQuantile(950),
                    findFiniteQuantile(990),
                    findFiniteQuantile(1000),
                    latencies.computeShareWithin5Seconds());
        }

        private @Nullable Long findFiniteQuantile(int permille) {
            double millis = latencies.findQuantileMillis(permille);
            return Double.isFinite(millis) ? Long.valueOf((long) millis) : null;
        }
    }
}
