package org.zinder.zircon.testbed.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.zinder.zircon.testbed.history.Event.Operation;
import org.zinder.zircon.testbed.history.Event.Outage;
import org.zinder.zircon.testbed.history.Event.OutageKind;
import org.zinder.zircon.testbed.history.Event.Phase;
import org.zinder.zircon.testbed.history.Event.Request;

/** Answers what had been acknowledged, and which nodes had a fault, at the time of a request. */
final class Timeline {
    private static final long WINDOW_MICROS = 60_000_000;

    private final List<Event> events;
    private final List<Outage> outages;
    private final Map<String, Long> acknowledgementMicros = new HashMap<>();

    /** About a minute of one phase, with the requests that began in it. */
    record Window(String phase, long startMicros, long endMicros, List<Request> requests) {}

    Timeline(List<Event> events) {
        this.events = events;
        outages = selectEvents(Outage.class).toList();
        selectEvents(Request.class)
                .filter(request -> request.operation().isWrite() && request.isSuccessful())
                .forEach(request -> acknowledgementMicros.merge(request.item(), request.endMicros(), Math::min));
    }

    <T extends Event> Stream<T> selectEvents(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast);
    }

    Stream<String> listSavedItems() {
        return acknowledgementMicros.keySet().stream().sorted();
    }

    boolean isReadOfSavedItem(Request request) {
        return !request.operation().isWrite()
                && acknowledgementMicros.getOrDefault(request.item(), Long.MAX_VALUE) < request.startMicros();
    }

    /** Whether the 99% promise covers the request: a saved chunk, at a node of the main side that has no fault. */
    boolean isMainSideFetch(Request request) {
        return request.operation() == Operation.FETCH_CHUNK
                && isReadOfSavedItem(request)
                && !hasOutage(request, OutageKind.values());
    }

    boolean hasOutage(Request request, OutageKind... kinds) {
        return hasOutage(request.node(), request.startMicros(), request.endMicros(), kinds);
    }

    boolean hasOutage(int node, long startMicros, long endMicros, OutageKind... kinds) {
        return outages.stream()
                .anyMatch(outage -> outage.startMicros() <= endMicros
                        && startMicros <= outage.endMicros()
                        && Arrays.asList(kinds).contains(outage.kind())
                        && outage.nodes().contains(node));
    }

    /**
     * The holders in the key's true neighborhood: the k/2 closest nodes of each color. A node with an outage during the insert
     * does not take up a rank.
     */
    int countNeighborhoodCopies(Event.CopiesAtAcknowledgement copies) {
        Set<Integer> absentNodes = outages.stream()
                .filter(outage ->
                        outage.startMicros() <= copies.endMicros() && copies.startMicros() <= outage.endMicros())
                .flatMap(outage -> outage.nodes().stream())
                .collect(Collectors.toSet());
        int copyCount = 0;
        for (List<Integer> ranking : copies.rankings()) {
            int rank = 0;
            for (int node : ranking) {
                copyCount += rank < getReplicaCount() / 2 && copies.holders().contains(node) ? 1 : 0;
                rank += absentNodes.contains(node) ? 0 : 1;
            }
        }
        return copyCount;
    }

    /** The first sample after {@code timeMicros}, or else the last one, or else 0. */
    double getUsedShare(long timeMicros) {
        return selectEvents(Event.SpaceSample.class)
                .reduce((earlier, later) -> earlier.timeMicros() >= timeMicros ? earlier : later)
                .map(Event.SpaceSample::usedShare)
                .orElse(0.0);
    }

    int getReplicaCount() {
        return selectEvents(Event.Header.class).findFirst().orElseThrow().replicaCount();
    }

    /** Divides each phase into equal windows, so that no short remainder is judged on a few samples. */
    List<Window> listWindows() {
        List<Phase> phases = selectEvents(Phase.class).toList();
        long lastMicros =
                selectEvents(Request.class).mapToLong(Request::endMicros).max().orElse(0) + 1;
        List<Window> windows = new ArrayList<>();
        for (int i = 0; i < phases.size(); i++) {
            Phase phase = phases.get(i);
            long lengthMicros =
                    (i + 1 < phases.size() ? phases.get(i + 1).startMicros() : lastMicros) - phase.startMicros();
            long windowCount = Math.max(1, Math.round((double) lengthMicros / WINDOW_MICROS));
            for (long index = 0; index < windowCount; index++) {
                long start = phase.startMicros() + lengthMicros * index / windowCount;
                long end = phase.startMicros() + lengthMicros * (index + 1) / windowCount;
                List<Request> requests = selectEvents(Request.class)
                        .filter(request -> start <= request.startMicros() && request.startMicros() < end)
                        .toList();
                windows.add(new Window(phase.name(), start, end, requests));
            }
        }
        return windows;
    }
}
