package org.zinder.zircon.testbed.audit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Cryptography;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.message.PeerStatus;
import org.zinder.zircon.core.message.Query;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.testbed.audit.Classifier.Sample;
import org.zinder.zircon.testbed.audit.StemObserver.Observation;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/** Every stem node guesses which of the tunnels from a neighbor are that neighbor's own. Figures are precisions. */
final class OriginExperiment {
    private static final double MAX_FIELD_PRECISION = 0.55;
    private static final double MAX_HANDSHAKE_PRECISION = 0.60;

    /** Every node replaces all its tunnels in this time. */
    private static final Duration ROTATION_TIME = Duration.ofMinutes(15);

    private static final Duration REACTION_TIME = Duration.ofSeconds(30);
    private static final Duration CONTROL_TIME = Duration.ofMinutes(3);
    private static final int TRIALS_PER_DOWNLOAD = 2;
    private static final int BREAK_COUNT = 3;
    private static final List<Integer> RECALL_PERCENTAGES = List.of(10, 50, 90);

    private static final List<FeatureSet> FEATURE_SETS = List.of(
            new FeatureSet("chunks, batches, speed class and round trip", Burst::listVolumeFeatures),
            new FeatureSet("tunnels that are active together", Burst::listSiblingFeatures),
            new FeatureSet("the timing of requests, probes and cancellations", Burst::listTimingFeatures),
            new FeatureSet("the replacement of tunnels", Burst::listReplacementFeatures),
            new FeatureSet("the link's tunnels, downloads and request ids", Burst::listLinkFeatures),
            new FeatureSet("all features", Burst::listAllFeatures));

    private final AuditNetwork network;
    private final int downloadCount;
    private List<StemObserver> observers = List.of();

    private record FeatureSet(String name, Function<Burst, double[]> extractor) {
        List<Sample> listSamples(List<Burst> bursts) {
            return bursts.stream()
                    .map(burst -> new Sample(burst.isFromReader(), extractor.apply(burst)))
                    .toList();
        }
    }

    private OriginExperiment(AuditNetwork network, AuditOptions options) {
        this.network = network;
        this.downloadCount = options.trialCount() / TRIALS_PER_DOWNLOAD;
    }

    static List<Finding> run(AuditNetwork network, AuditOptions options) {
        return new OriginExperiment(network, options).run();
    }

    private List<Finding> run() {
        Share fieldControl = measureHopLimitControl();
        Share handshakeControl = measureThirdMessageControl();
        observers = network.installInterceptors(node -> new StemObserver(network, node));
        network.simulator.runFor(ROTATION_TIME);
        List<Observation> idle = listTunnels(tunnel -> tunnel.answeredAtNanos >= 0);
        network.simulator.runFor(CONTROL_TIME);
        List<Finding> findings = new ArrayList<>(List.of(
                Finding.createReported("owner guessed blindly", Share.measure(idle, tunnel -> tunnel.fromOwner)),
                new Finding(
                        "owner guessed from the fields of the offer and of the neighbor's status",
                        measure(idle, Observation::listFields),
                        MAX_FIELD_PRECISION,
                        fieldControl),
                new Finding(
                        "owner guessed from the time between the handshake and the next frame or close",
                        measure(idle, Observation::listHandshakeDelays),
                        MAX_HANDSHAKE_PRECISION,
                        handshakeControl),
                Finding.createReported(
                        "owner guessed from the number of tunnels from the neighbor",
                        measure(idle, tunnel -> new double[] {tunnel.siblings.size(), tunnel.tunnelId}))));
        findings.addAll(measureDownloads());
        // The stem nodes also see how the tunnels of the last downloads are replaced.
        network.simulator.runFor(ROTATION_TIME);
        findings.addAll(measureBursts());
        findings.add(measureRebuilds());
        return findings;
    }

    private List<Finding> measureDownloads() {
        runDownloads(AuditNetwork::startDownload);
        List<Observation> used = listTunnels(tunnel -> tunnel.chunkCount > 0);
        return List.of(
                Finding.createReported(
                        "reader guessed from the volume of a tunnel during a download",
                        measure(used, tunnel -> new double[] {tunnel.chunkCount})),
                Finding.createReported(
                        "reader guessed from the time between a chunk and the next request",
                        measure(used, tunnel -> new double[] {tunnel.nextRequestDelay})));
    }

    /** Half of the stem nodes supply the training samples, and the others the test samples. */
    private List<Finding> measureBursts() {
        List<Burst> training = listBursts(0);
        List<Burst> test = listBursts(1);
        List<Finding> findings = new ArrayList<>();
        findings.add(Finding.createReported("reader guessed blindly", Share.measure(test, Burst::isFromReader)));
        for (FeatureSet features : FEATURE_SETS) {
            Classifier.Ranking ranking = Classifier.rankSamples(features.listSamples(training), features.listSamples(test));
            for (int percentage : RECALL_PERCENTAGES) {
                findings.add(Finding.createReported(
                        "reader guessed at " + percentage + "% recall from " + features.name(),
                        ranking.getPrecision(percentage / 100.0)));
            }
        }
        return findings;
    }

    private List<Burst> listBursts(int indexParity) {
        return IntStream.range(0, observers.size())
                .filter(index -> index % 2 == indexParity)
                .mapToObj(observers::get)
                .flatMap(observer -> observer.listBursts().stream())
                .toList();
    }

    private Finding measureRebuilds() {
        for (int count = 0; count < BREAK_COUNT; count++) {
            observers.forEach(observer -> observer.breakTunnel(network.getRandom()));
            network.simulator.runFor(REACTION_TIME);
        }
        return Finding.createReported(
                "owner guessed by closing a tunnel and timing the next offer",
                measure(listTunnels(tunnel -> tunnel.brokenAtNanos >= 0), tunnel ->
                        new double[] {tunnel.rebuildDelay}));
    }

    /** Plain greedy routing, in which the reader's hop limit is a known constant. */
    private Share measureHopLimitControl() {
        Map<ChunkKey, Member> readerByKey = new HashMap<>();
        List<HopLimitObserver> hops =
                network.installInterceptors(_ -> new HopLimitObserver(readerByKey, new ArrayList<>()));
        runDownloads((reader, keys) -> {
            keys.forEach(key -> readerByKey.put(key, reader.getMember()));
            network.startPlainDownload(reader, keys);
        });
        return Classifier.measurePrecision(
                hops.stream().flatMap(hop -> hop.samples().stream()).toList());
    }

    private Share measureThirdMessageControl() {
        observers = network.installInterceptors(node -> new ThirdMessageSender(network, node)).stream()
                .map(sender -> sender.observer)
                .toList();
        network.simulator.runFor(ROTATION_TIME.dividedBy(2));
        return measure(listTunnels(tunnel -> tunnel.answeredAtNanos >= 0), Observation::listHandshakeDelays);
    }

    private void runDownloads(BiConsumer<SimulatedNode, List<ChunkKey>> startDownload) {
        network.runTrials(downloadCount, AuditNetwork.DOCUMENT_CHUNK_COUNT, REACTION_TIME, () -> {
            SimulatedNode reader = network.drawNode();
            startDownload.accept(reader, network.drawKeys(AuditNetwork.DOCUMENT_CHUNK_COUNT));
            return reader;
        });
    }

    private List<Observation> listTunnels(Predicate<Observation> filter) {
        return observers.stream()
                .flatMap(observer -> observer.observations.stream())
                .filter(filter)
                .toList();
    }

    private static Share measure(List<Observation> tunnels, Function<Observation, double[]> listFeatures) {
        return Classifier.measurePrecision(tunnels.stream()
                .map(tunnel -> new Sample(tunnel.fromOwner, listFeatures.apply(tunnel)))
                .toList());
    }

    private record HopLimitObserver(Map<ChunkKey, Member> readerByKey, List<Sample> samples) implements Interceptor {
        @Override
        public void onReceive(Link link, Message message, Link.Listener protocol) {
            if (message
                    instanceof
                    Message.Request(var _, Query.Route(Operation.Fetch(ChunkKey key), var _, int hopLimit))) {
                samples.add(new Sample(link.getRemoteMember().equals(readerByKey.get(key)), hopLimit));
            }
            protocol.onMessage(message);
        }
    }

    /** Makes an owner answer the exit at once, as in a handshake of three messages. */
    private static final class ThirdMessageSender implements Interceptor {
        private final StemObserver observer;
        private Cryptography.@Nullable TunnelCipher finishedCipher;

        ThirdMessageSender(AuditNetwork network, SimulatedNode node) {
            observer = new StemObserver(network, node);
        }

        @Override
        public Message onSend(Link link, Message message) {
            return observer.onSend(link, message);
        }

        @Override
        public void onHandshakeFinished(Cryptography.TunnelCipher cipher) {
            finishedCipher = cipher;
        }

        @Override
        public void onReceive(Link link, Message message, Link.Listener protocol) {
            observer.onReceive(link, message, protocol);
            if (finishedCipher != null && message instanceof Message.Response(int tunnelId, var _)) {
                Opaque frame = finishedCipher.seal(new TunnelMessage.Probe(Integer.MAX_VALUE));
                link.send(new Message.TunnelFrame(tunnelId, true, frame), TrafficClass.FETCH);
            }
            finishedCipher = null;
        }
    }
}
