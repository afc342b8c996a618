package org.zinder.zircon.testbed.bench;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Exact latency distributions by kind of request, in which a refusal or failure ranks above every latency. */
final class LatencyTable {
    /** The row of all chunk fetches, to which the promise of 5 s applies. */
    static final String ALL_CHUNKS = "all-chunks";

    private static final int DEADLINE_MILLIS = 5000;

    private final Map<RowKey, Row> rows =
            new TreeMap<>(Comparator.comparing(RowKey::kind).thenComparing(RowKey::reread));

    private record RowKey(RequestKind kind, boolean reread) {
        String getLabel() {
            return kind.getLabel() + (reread ? " (reread)" : "");
        }
    }

    void addRequests(HistoryEntry.Requests requests) {
        HistoryEntry.Group group = requests.group();
        Row row = getRow(new RowKey(group.kind(), group.reread()));
        row.outcomeCounts.merge(
                group.outcome(), (long) requests.latenciesMillis().size(), Long::sum);
        if (group.outcome() == Outcome.OK) {
            requests.latenciesMillis().forEach(millis -> row.countsByMillis.merge(millis, 1L, Long::sum));
        }
    }

    void addTable(LatencyTable other) {
        other.rows.forEach((key, row) -> getRow(key).addRow(row));
    }

    List<BenchReport.Latencies> summarizeRows() {
        Row allChunks = new Row();
        rows.forEach((key, row) -> {
            if (key.kind().isChunkFetch()) {
                allChunks.addRow(row);
            }
        });
        return Stream.concat(
                        allChunks.outcomeCounts.isEmpty() ? Stream.empty() : Stream.of(allChunks.summarize(ALL_CHUNKS)),
                        rows.entrySet().stream()
                                .map(entry -> entry.getValue()
                                        .summarize(entry.getKey().getLabel())))
                .toList();
    }

    private Row getRow(RowKey key) {
        return rows.computeIfAbsent(key, _ -> new Row());
    }

    private static final class Row {
        private final NavigableMap<Integer, Long> countsByMillis = new TreeMap<>();
        private final Map<Outcome, Long> outcomeCounts = new EnumMap<>(Outcome.class);

        void addRow(Row other) {
            other.countsByMillis.forEach((millis, count) -> countsByMillis.merge(millis, count, Long::sum));
            other.outcomeCounts.forEach((outcome, count) -> outcomeCounts.merge(outcome, count, Long::sum));
        }

        BenchReport.Latencies summarize(String label) {
            long count = sumCounts(outcomeCounts) - getCount(Outcome.CLIENT_CRASHED);
            return new BenchReport.Latencies(
                    label,
                    count,
                    getCount(Outcome.RETRY_LATER),
                    count - getCount(Outcome.OK) - getCount(Outcome.RETRY_LATER),
                    getCount(Outcome.CLIENT_CRASHED),
                    findPercentile(50, count),
                    findPercentile(95, count),
                    findPercentile(99, count),
                    findPercentile(100, count),
                    (double) sumCounts(countsByMillis.headMap(DEADLINE_MILLIS, true)) / Math.max(1, count));
        }

        /** The nearest-rank percentile. */
        private @Nullable Long findPercentile(int percent, long count) {
            long remaining = Math.ceilDiv(count * percent, 100);
            for (Map.Entry<Integer, Long> entry : countsByMillis.entrySet()) {
                remaining -= entry.getValue();
                if (remaining <= 0) {
                    return entry.getKey().longValue();
                }
            }
            return null;
        }

        private long getCount(Outcome outcome) {
            return outcomeCounts.getOrDefault(outcome, 0L);
        }

        private static long sumCounts(Map<?, Long> counts) {
            return counts.values().stream().mapToLong(Long::longValue).sum();
        }
    }
}
