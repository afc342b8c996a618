package org.zinder.zircon.testbed.audit;

import java.util.List;

/** Every node knows a document's keys, and counts the requests for them that each neighbor sends (Levine et al.). */
final class CountingExperiment {
    private CountingExperiment() {}

    static List<Finding> run(AuditNetwork network, AuditOptions options) {
        List<DownloadTrace> traces = DownloadTrace.traceDownloads(network, options, AuditNetwork::startDownload);
        List<DownloadTrace> control = DownloadTrace.traceDownloads(network, options, network::startPlainDownload);
        return List.of(
                new Finding(
                        "requests with a key that a node received from the reader",
                        measureReaderRequests(traces),
                        0.0,
                        measureReaderRequests(control)),
                new Finding(
                        "downloads in which the node that sent the most requests is the reader",
                        Share.measure(traces, CountingExperiment::isReaderTopSender),
                        0.0,
                        Share.measure(control, CountingExperiment::isReaderTopSender)));
    }

    private static Share measureReaderRequests(List<DownloadTrace> traces) {
        return Share.of(
                traces.stream()
                        .mapToLong(CountingExperiment::countReaderRequests)
                        .sum(),
                traces.stream()
                        .flatMap(trace -> trace.requestCountBySender().values().stream())
                        .mapToLong(Integer::longValue)
                        .sum());
    }

    private static int countReaderRequests(DownloadTrace trace) {
        return trace.requestCountBySender().getOrDefault(trace.reader(), 0);
    }

    private static boolean isReaderTopSender(DownloadTrace trace) {
        int readerCount = countReaderRequests(trace);
        return readerCount > 0
                && trace.requestCountBySender().values().stream().allMatch(count -> count <= readerCount);
    }
}
