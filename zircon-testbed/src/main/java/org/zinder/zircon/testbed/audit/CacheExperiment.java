package org.zinder.zircon.testbed.audit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.message.Query;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.testbed.audit.Classifier.Sample;
import org.zinder.zircon.testbed.simulation.SimulatedChunk;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/** A member guesses whether keys were fetched a little earlier. Figures are balanced accuracies. */
final class CacheExperiment {
    private static final double MAX_ACCURACY = 0.55;
    private static final Duration PROBE_DELAY = Duration.ofSeconds(20);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
    private static final Duration TRIAL_TIME = Duration.ofMinutes(1);

    private static final int SINGLE_KEY_TRIAL_FACTOR = 4;

    /** A control needs fewer trials, because it is far from the limit. */
    private static final int CONTROL_TRIAL_DIVISOR = 8;

    private final AuditNetwork network;

    /** The locations of the greedy hops that may have cached each key of a running download. */
    private final Map<ChunkKey, Set<Long>> forwardersByKey = new ConcurrentHashMap<>();

    private record Trial(boolean fetched, List<CacheProbe> probes) {}

    private CacheExperiment(AuditNetwork network) {
        this.network = network;
    }

    static List<Finding> run(AuditNetwork network, AuditOptions options) {
        CacheExperiment experiment = new CacheExperiment(network);
        int trialCount = options.trialCount();
        int controlCount = trialCount / CONTROL_TRIAL_DIVISOR;
        experiment.installHops(Integer.MAX_VALUE);
        List<Trial> singleKeys = experiment.probeSingleKeys(trialCount);
        long earlierHitCount = experiment.countCacheHits();
        List<Trial> documents = experiment.probeAsGuard(trialCount);
        Share hitShare = Share.of(
                experiment.countCacheHits() - earlierHitCount,
                documents.stream().mapToLong(trial -> trial.probes().size()).sum() * CacheProbe.REQUEST_COUNT);
        experiment.installHops(1);
        List<Trial> hopLimitControl = experiment.probeSingleKeys(controlCount);
        experiment.installHops(CacheProbe.BYPASS_HOP_LIMIT + 1);
        return List.of(
                compare(
                        "cached chunk detected by hop limit",
                        singleKeys,
                        hopLimitControl,
                        CacheProbe::listHopLimitFeatures),
                compare(
                        "cached chunk detected by timing, with a bypassing and a repeated request",
                        singleKeys,
                        experiment.probeSingleKeys(controlCount),
                        CacheProbe::listTimingFeatures),
                compare(
                        "neighbor's document detected by a guard that times its keys",
                        documents,
                        experiment.probeAsGuard(controlCount),
                        CacheProbe::listTimingFeatures),
                Finding.createReported("requests of that guard which a path cache answered", hitShare));
    }

    private long countCacheHits() {
        return network.getNodes().stream()
                .mapToLong(node -> node.getProtocolNode().getStatus().counters().getOrDefault("cache_hits", 0L))
                .sum();
    }

    private void installHops(int minUnmaskedHopLimit) {
        network.installInterceptors(node -> new Hop(node, minUnmaskedHopLimit));
    }

    private List<Trial> probeSingleKeys(int trialCount) {
        return network.runTrials(trialCount * SINGLE_KEY_TRIAL_FACTOR, CacheProbe.REQUEST_COUNT + 1, TRIAL_TIME, () -> {
            Trial trial = new Trial(network.getRandom().nextBoolean(), new ArrayList<>());
            SimulatedNode prober = network.drawNode();
            network.getTap(prober)
                    .findClosestLink(network.getRandom().nextLong(), getRoutableColors(prober))
                    .ifPresent(link -> scheduleProbe(
                            trial, prober, link, network.drawKeys(1).getFirst(), PROBE_DELAY));
            if (trial.fetched()) {
                trial.probes().forEach(CacheProbe::fillCache);
            }
            return trial;
        });
    }

    /**
     * The reader fetches the guard's document, or one with other keys at the same locations. The guard is told which of
     * its peers forwarded a request for which location, so it wastes no probe.
     */
    private List<Trial> probeAsGuard(int trialCount) {
        return network.runTrials(trialCount, AuditNetwork.DOCUMENT_CHUNK_COUNT, TRIAL_TIME, () -> {
            Trial trial = new Trial(network.getRandom().nextBoolean(), new ArrayList<>());
            SimulatedNode reader = network.drawNode();
            List<ChunkKey> keys = network.drawKeys(AuditNetwork.DOCUMENT_CHUNK_COUNT);
            keys.forEach(key -> forwardersByKey.put(key, new ConcurrentSkipListSet<>()));
            AuditNetwork.startDownload(reader, keys);
            SimulatedNode guard = network.listGuards(reader).getFirst();
            guard.getScheduler().schedule(PROBE_DELAY, () -> keys.forEach(key -> probeForwarders(trial, guard, key)));
            return trial;
        });
    }

    private void probeForwarders(Trial trial, SimulatedNode guard, ChunkKey key) {
        ChunkKey probedKey = trial.fetched() ? key : new ChunkKey(key.word0(), ~key.word1(), key.word2(), key.word3());
        Objects.requireNonNull(forwardersByKey.remove(key)).stream()
                .flatMap(location -> network
                        .getTap(guard)
                        .findClosestLink(location, getRoutableColors(guard))
                        .filter(link -> link.getRemoteMember().getLocation() == location)
                        .stream())
                .findFirst()
                .ifPresent(link -> scheduleProbe(
                        trial,
                        guard,
                        link,
                        probedKey,
                        PROBE_INTERVAL.multipliedBy(trial.probes().size())));
    }

    private void scheduleProbe(Trial trial, SimulatedNode prober, Link link, ChunkKey key, Duration delay) {
        CacheProbe probe =
                new CacheProbe(prober.getScheduler(), network.getTap(prober), link, key, getRoutableColors(prober));
        prober.getScheduler().schedule(delay, probe::sendNextRequest);
        trial.probes().add(probe);
    }

    private static ColorSet getRoutableColors(SimulatedNode node) {
        return ColorSet.ALL.without(node.getMember().color());
    }

    private static Finding compare(
            String description, List<Trial> trials, List<Trial> control, Function<CacheProbe, double[]> listFeatures) {
        return new Finding(description, measure(trials, listFeatures), MAX_ACCURACY, measure(control, listFeatures));
    }

    /** A trial's features are the mean, minimum and maximum of each feature over its probes. */
    private static Share measure(List<Trial> trials, Function<CacheProbe, double[]> listFeatures) {
        List<Sample> samples = new ArrayList<>();
        for (Trial trial : trials) {
            List<double[]> rows = trial.probes().stream()
                    .filter(CacheProbe::isComplete)
                    .map(listFeatures)
                    .toList();
            if (!rows.isEmpty()) {
                double[] features = IntStream.range(0, rows.getFirst().length)
                        .mapToObj(column ->
                                rows.stream().mapToDouble(row -> row[column]).summaryStatistics())
                        .flatMapToDouble(
                                column -> DoubleStream.of(column.getAverage(), column.getMin(), column.getMax()))
                        .toArray();
                samples.add(new Sample(trial.fetched(), features));
            }
        }
        return Classifier.measureBalancedAccuracy(samples);
    }

    /** Reports what a node forwards. As the control, it also answers from a cache of its own without delay. */
    private final class Hop implements Interceptor {
        private final SimulatedNode node;
        private final int minUnmaskedHopLimit;
        private final Set<ChunkKey> cachedKeys = new HashSet<>();

        Hop(SimulatedNode node, int minUnmaskedHopLimit) {
            this.node = node;
            this.minUnmaskedHopLimit = minUnmaskedHopLimit;
        }

        @Override
        public void onReceive(Link link, Message message, Link.Listener protocol) {
            if (message
                            instanceof
                            Message.Request(int id, Query.Route(Operation.Fetch(ChunkKey key), var _, int hopLimit))
                    && !network.isHolder(node, key)) {
                if (forwardersByKey.get(key) instanceof Set<Long> forwarders) {
                    forwarders.add(node.getMember().getLocation());
                }
                if (hopLimit >= minUnmaskedHopLimit && cachedKeys.contains(key)) {
                    link.send(
                            new Message.Response(id, new FetchResult.Found(new SimulatedChunk(key))),
                            TrafficClass.FETCH);
                    return;
                }
            } else if (minUnmaskedHopLimit < AuditNetwork.HOP_LIMIT
                    && message instanceof Message.Response(var _, FetchResult.Found(Chunk chunk))) {
                cachedKeys.add(chunk.getKey());
            }
            protocol.onMessage(message);
        }
    }
}
