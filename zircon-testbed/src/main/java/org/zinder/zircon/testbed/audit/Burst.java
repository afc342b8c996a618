package org.zinder.zircon.testbed.audit;

import static org.zinder.zircon.testbed.audit.StemObserver.NEVER;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.testbed.audit.StemEvent.Kind;
import org.zinder.zircon.testbed.audit.StemObserver.Observation;

/**
 * One download as a stem node sees it: consecutive frames on the link from one neighbor, with at least one chunk. Only
 * {@link #isFromReader} and {@link #isDecoy} use knowledge that the node lacks. Times are in nanoseconds from the first frame.
 */
final class Burst {
    private static final long MAX_GAP_NANOS = Duration.ofMillis(1500).toNanos();
    private static final long SIMULTANEOUS_NANOS = Duration.ofMillis(15).toNanos();
    private static final List<Duration> WINDOWS =
            List.of(Duration.ofSeconds(10), Duration.ofMinutes(1), Duration.ofMinutes(4));

    private final List<StemEvent> linkEvents;
    private final List<StemEvent> events;
    private final long startNanos;

    /** The tunnel with the most chunks. */
    private final Observation tunnel;

    private Burst(List<StemEvent> linkEvents, List<StemEvent> events) {
        this.linkEvents = linkEvents;
        this.events = events;
        this.startNanos = events.getFirst().atNanos();
        List<Observation> carriers = events.stream()
                .filter(hasKind(Kind.CHUNK))
                .map(StemEvent::tunnel)
                .toList();
        this.tunnel =
                Collections.max(carriers, Comparator.comparingInt(other -> Collections.frequency(carriers, other)));
    }

    /** {@code linkEvents} are all events of one link, in the order of time. */
    static List<Burst> listBursts(List<StemEvent> linkEvents) {
        List<List<StemEvent>> groups = new ArrayList<>();
        for (StemEvent event : linkEvents) {
            if (event.kind() != Kind.OFFER && event.kind() != Kind.CLOSE) {
                if (groups.isEmpty()
                        || event.atNanos() - groups.getLast().getLast().atNanos() > MAX_GAP_NANOS) {
                    groups.add(new ArrayList<>());
                }
                groups.getLast().add(event);
            }
        }
        return groups.stream()
                .filter(group -> group.stream().anyMatch(hasKind(Kind.CHUNK)))
                .map(group -> new Burst(linkEvents, group))
                .toList();
    }

    boolean isFromReader() {
        return events.stream()
                .filter(hasKind(Kind.CHUNK))
                .anyMatch(event -> event.tunnel().fromOwner && !event.decoy());
    }

    boolean isDecoy() {
        return events.stream().filter(hasKind(Kind.CHUNK)).allMatch(StemEvent::decoy);
    }

    long getStartNanos() {
        return startNanos;
    }

    Link getLink() {
        return tunnel.link;
    }

    double[] listFeatures() {
        return Stream.of(
                        listVolumeFeatures(),
                        listSiblingFeatures(),
                        listTimingFeatures(),
                        listReplacementFeatures(),
                        listLinkFeatures(),
                        tunnel.listFields(),
                        tunnel.listHandshakeDelays())
                .flatMapToDouble(DoubleStream::of)
                .toArray();
    }

    /** A reader assigns chunks by a tunnel's whole round trip and speed, of which the stem node knows a part. */
    private double[] listVolumeFeatures() {
        long chunkCount = listTimes(events, hasKind(Kind.CHUNK)).count();
        return new double[] {
            chunkCount,
            listTunnelTimes(hasKind(Kind.CHUNK)).count(),
            listTimes(events, hasKind(Kind.BATCH)).count(),
            listTimes(events, hasKind(Kind.BATCH).and(this::isInitial)).count(),
            listTimes(events, hasKind(Kind.SMALL_REQUEST).and(this::isInitial)).count(),
            tunnel.speedClass,
            tunnel.linkRoundTripNanos,
            getKnownRoundTripNanos(),
            getKnownRoundTripNanos() + chunkCount * tunnel.getChunkNanos()
        };
    }

    private double[] listSiblingFeatures() {
        return new double[] {
            countTunnels(this::isInitial), countTunnels(hasKind(Kind.CHUNK)), countTunnels(StemEvent::isRequest)
        };
    }

    private double[] listTimingFeatures() {
        DoubleStream.Builder features = DoubleStream.builder()
                .add(findMinimum(listTunnelTimes(hasKind(Kind.CHUNK))))
                .add(listTunnelTimes(hasKind(Kind.CHUNK)).max().orElseThrow() + tunnel.linkRoundTripNanos);
        for (Kind kind : List.of(Kind.SMALL_REQUEST, Kind.BATCH, Kind.CANCEL)) {
            double[] times = listTunnelTimes(hasKind(kind).and(event -> !isInitial(event)))
                    .toArray();
            double[] delays = DoubleStream.of(times).map(this::measureReaction).toArray();
            double longestDelay = DoubleStream.of(delays).max().orElse(NEVER);
            // A timeout that is derived from the whole round trip shows the part that the stem node does not know.
            features.add(times.length)
                    .add(findMinimum(DoubleStream.of(times)))
                    .add(findMinimum(DoubleStream.of(times)) - getKnownRoundTripNanos())
                    .add(findMinimum(DoubleStream.of(delays)))
                    .add(longestDelay)
                    .add(longestDelay - getKnownRoundTripNanos());
        }
        return features.build().toArray();
    }

    private double[] listReplacementFeatures() {
        double closeTime = findMinimum(listTimes(linkEvents, hasKind(Kind.CLOSE).and(this::isInTunnel)));
        double[] offerTimes = listTimes(linkEvents, hasKind(Kind.OFFER)).toArray();
        return DoubleStream.concat(
                        DoubleStream.of(
                                closeTime,
                                findMinimum(DoubleStream.of(offerTimes).filter(time -> time > 0)),
                                findMinimum(DoubleStream.of(offerTimes)
                                        .map(time -> closeTime - time)
                                        .filter(delay -> delay > 0))),
                        WINDOWS.stream()
                                .mapToDouble(window -> DoubleStream.of(offerTimes)
                                        .filter(time -> time > 0 && time < window.toNanos())
                                        .count()))
                .toArray();
    }

    /** The fewer tunnels and downloads a neighbor relays over this link, the more likely is a download its own. */
    private double[] listLinkFeatures() {
        Predicate<StemEvent> isOtherChunk = hasKind(Kind.CHUNK).and(event -> !isInTunnel(event));
        return DoubleStream.concat(
                        DoubleStream.of(
                                tunnel.tunnelId,
                                tunnel.siblings.size(),
                                (double) tunnel.siblings.stream()
                                        .filter(sibling -> sibling.chunkCount > 0)
                                        .count(),
                                findMinimum(listTimes(linkEvents, isOtherChunk).map(Math::abs)),
                                (double) (startNanos - tunnel.answeredAtNanos),
                                (double) countOpenTunnels(0)),
                        WINDOWS.stream()
                                .mapToDouble(window ->
                                        countOpenTunnels(-window.toNanos()) + countOpenTunnels(window.toNanos())))
                .toArray();
    }

    /** From the neighbor to the exit, which is the whole round trip exactly if the neighbor is the reader. */
    private double getKnownRoundTripNanos() {
        return tunnel.linkRoundTripNanos
                + findMinimum(listTunnelTimes(StemEvent::isReply))
                - findMinimum(listTunnelTimes(_ -> true));
    }

    /** The delay of a message that arrived at {@code time}, after the last reply that the neighbor can have had. */
    private double measureReaction(double time) {
        return findMinimum(listTunnelTimes(StemEvent::isReply)
                .map(replyTime -> time - replyTime - tunnel.linkRoundTripNanos)
                .filter(delay -> delay >= 0));
    }

    private long countOpenTunnels(long atTime) {
        return listTimes(linkEvents, hasKind(Kind.OFFER))
                        .filter(time -> time < atTime)
                        .count()
                - listTimes(linkEvents, hasKind(Kind.CLOSE))
                        .filter(time -> time < atTime)
                        .count();
    }

    private long countTunnels(Predicate<StemEvent> filter) {
        return events.stream().filter(filter).map(StemEvent::tunnel).distinct().count();
    }

    private boolean isInitial(StemEvent event) {
        return event.atNanos() - startNanos < SIMULTANEOUS_NANOS;
    }

    private boolean isInTunnel(StemEvent event) {
        return event.tunnel().equals(tunnel);
    }

    private DoubleStream listTunnelTimes(Predicate<StemEvent> filter) {
        return listTimes(events, filter.and(this::isInTunnel));
    }

    private DoubleStream listTimes(List<StemEvent> source, Predicate<StemEvent> filter) {
        return source.stream().filter(filter).mapToDouble(event -> event.atNanos() - startNanos);
    }

    private static Predicate<StemEvent> hasKind(Kind kind) {
        return event -> event.kind() == kind;
    }

    private static double findMinimum(DoubleStream times) {
        return times.min().orElse(NEVER);
    }
}
