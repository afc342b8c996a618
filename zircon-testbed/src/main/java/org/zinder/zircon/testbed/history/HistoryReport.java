package org.zinder.zircon.testbed.history;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.zinder.zircon.testbed.history.Event.Operation;
import org.zinder.zircon.testbed.history.Event.OutageKind;
import org.zinder.zircon.testbed.history.Event.Request;

/** Formats a history's statistics and the checker's verdict as text. */
public final class HistoryReport {
    private static final int MAX_EXAMPLE_COUNT = 10;
    private static final String ROW_FORMAT = "%-22s %6s %5s %11s %7s %7s %11s %9s %9s %9s %9s %9s%n";

    private HistoryReport() {}

    public static String formatReport(List<Event> events, Map<Promise, List<String>> violations) {
        Timeline timeline = new Timeline(events);
        StringBuilder text = new StringBuilder(ROW_FORMAT.formatted(
                "phase",
                "from s",
                "load",
                "fetches",
                "p50 ms",
                "p99 ms",
                "at faulty",
                "inserts",
                "at faulty",
                "files",
                "editions",
                "resolves"));
        timeline.listWindows().forEach(window -> text.append(formatWindow(timeline, window)));
        text.append("\nRequests by operation and status (0: no answer): ")
                .append(countValues(timeline.selectEvents(Request.class)
                        .map(request ->
                                request.operation() + " " + request.answer().status())))
                .append("\nChunks by copies in the neighborhood at the acknowledgement: ")
                .append(countValues(timeline.selectEvents(Event.CopiesAtAcknowledgement.class)
                        .map(timeline::countNeighborhoodCopies)))
                .append("\nChunks by copies at the end: ")
                .append(countValues(
                        timeline.selectEvents(Event.CopiesAtEnd.class).map(Event.CopiesAtEnd::copyCount)))
                .append("\nCommands by precondition and exit code (-1: interrupted): ")
                .append(countValues(timeline.selectEvents(Event.Command.class)
                        .map(command -> command.kind() + " " + command.precondition() + " " + command.exitCode())))
                .append('\n');
        timeline.selectEvents(Event.RepairResult.class)
                .forEach(result -> text.append("Waited %d s for the repair of %d chunks%n"
                        .formatted((result.endMicros() - result.startMicros()) / 1_000_000, result.chunkCount())));
        timeline.selectEvents(Request.class)
                .filter(request -> request.answer().status() == 507)
                .findFirst()
                .ifPresent(request -> text.append("Used space at the first 507: %.0f%%%n"
                        .formatted(100 * timeline.getUsedShare(request.endMicros()))));
        text.append('\n');
        for (Promise promise : Promise.values()) {
            List<String> evidence = violations.getOrDefault(promise, List.of());
            text.append("%-20s %s%n"
                    .formatted(
                            promise.name().toLowerCase(Locale.ROOT).replace('_', '-'),
                            !evidence.isEmpty()
                                    ? "BROKEN, violations: " + evidence.size()
                                    : RuleCoverage.isTested(promise, timeline) ? "holds" : "not tested"));
            evidence.stream().limit(MAX_EXAMPLE_COUNT).forEach(line -> text.append("    " + line + "\n"));
        }
        return text.toString();
    }

    private static String countValues(Stream<?> values) {
        Map<Object, Long> counts = values.collect(groupingBy(value -> value, TreeMap::new, counting()));
        return counts.toString();
    }

    private static String formatWindow(Timeline timeline, Timeline.Window window) {
        Predicate<Request> atFaultyNode = request -> timeline.hasOutage(request, OutageKind.values());
        Predicate<Request> isInsert = request -> request.operation() == Operation.INSERT_CHUNK;
        Predicate<Request> isChunkFetch = request -> request.operation() == Operation.FETCH_CHUNK;
        Predicate<Request> isOnName = request -> request.operation().isOnName();
        Predicate<Request> isWrite = request -> request.operation().isWrite();
        List<Request> fetches =
                window.requests().stream().filter(timeline::isMainSideFetch).toList();
        double loadAverage = timeline.selectEvents(Event.LoadSample.class)
                .filter(sample ->
                        window.startMicros() <= sample.timeMicros() && sample.timeMicros() < window.endMicros())
                .mapToDouble(Event.LoadSample::loadAverage)
                .max()
                .orElse(Double.NaN);
        return ROW_FORMAT.formatted(
                window.phase(),
                window.startMicros() / 1_000_000,
                "%.0f".formatted(loadAverage),
                fetches.stream().filter(HistoryChecker::isTimelySuccess).count() + "/" + fetches.size(),
                formatPercentile(fetches, 50),
                formatPercentile(fetches, 99),
                formatSuccesses(
                        window, isChunkFetch.and(timeline::isReadOfSavedItem).and(atFaultyNode)),
                formatSuccesses(window, isInsert.and(atFaultyNode.negate())),
                formatSuccesses(window, isInsert.and(atFaultyNode)),
                formatSuccesses(
                        window,
                        isInsert.or(isChunkFetch).or(isOnName).or(atFaultyNode).negate()),
                formatSuccesses(window, isOnName.and(isWrite).and(atFaultyNode.negate())),
                formatSuccesses(window, isOnName.and(isWrite.or(atFaultyNode).negate())));
    }

    private static String formatSuccesses(Timeline.Window window, Predicate<Request> selection) {
        List<Request> requests = window.requests().stream().filter(selection).toList();
        return requests.stream().filter(Request::isSuccessful).count() + "/" + requests.size();
    }

    /** A failed fetch is an infinite wait. */
    private static String formatPercentile(List<Request> fetches, int percent) {
        return fetches.stream()
                .map(request -> request.isSuccessful() ? request.getDurationMicros() : Long.MAX_VALUE)
                .sorted()
                .skip(Math.max(0, Math.ceilDiv(fetches.size() * percent, 100) - 1))
                .findFirst()
                .map(micros -> micros == Long.MAX_VALUE ? "inf" : Long.toString(micros / 1_000))
                .orElse("-");
    }
}
