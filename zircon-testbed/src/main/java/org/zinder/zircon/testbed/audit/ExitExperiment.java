package org.zinder.zircon.testbed.audit;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.Query;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.KeyPath;
import org.zinder.zircon.core.model.KeySlot;
import org.zinder.zircon.core.model.Locations;
import org.zinder.zircon.core.request.PendingKey;
import org.zinder.zircon.core.request.RequestGroup;
import org.zinder.zircon.testbed.simulation.SimulatedChunk;
import org.zinder.zircon.testbed.simulation.SimulatedNode;
import org.zinder.zircon.testbed.simulation.scenario.SimulationOptions;

/**
 * The first node that sees a key names one node as the reader. It is given more than a real exit has: the list of all
 * members, the round trip between any two, and its own exact round trip to the reader.
 */
final class ExitExperiment {
    private static final double MAX_SUCCESS_AT_TARGET_SIZE = 0.001;
    private static final int TRIAL_FACTOR = 10;

    /** Long enough for every node to have built and relayed new tunnels. */
    private static final Duration OBSERVATION_TIME = Duration.ofMinutes(6);

    private static final Duration FETCH_TIME = Duration.ofSeconds(5);
    private static final Duration ROOT_FETCH_TIME = Duration.ofMillis(500);

    private final AuditNetwork network;
    private final Map<Color, List<SimulatedNode>> nodesByColor;
    private final Map<ChunkKey, Trial> trialByKey = new HashMap<>();

    /** One fetch, and the first arrival of its key at any node. */
    private static final class Trial {
        final SimulatedNode reader;
        final long startNanos;

        @Nullable
        Arrival arrival;

        Trial(SimulatedNode reader, long startNanos) {
            this.reader = reader;
            this.startNanos = startNanos;
        }

        synchronized void recordArrival(Arrival candidate) {
            if (arrival == null || candidate.roundTripNanos() < arrival.roundTripNanos()) {
                arrival = candidate;
            }
        }
    }

    /** {@code tunnelPeer} is the last node of the reader's color that the receiver met in any tunnel. */
    private record Arrival(
            SimulatedNode reader,
            SimulatedNode receiver,
            SimulatedNode predecessor,
            long roundTripNanos,
            @Nullable SimulatedNode tunnelPeer) {}

    private ExitExperiment(AuditNetwork network) {
        this.network = network;
        this.nodesByColor = network.getNodes().stream()
                .collect(Collectors.groupingBy(node -> node.getMember().color()));
    }

    static List<Finding> run(AuditNetwork network, AuditOptions options) {
        ExitExperiment experiment = new ExitExperiment(network);
        network.installInterceptors(node -> experiment.new Observer(node));
        network.simulator.runFor(OBSERVATION_TIME);
        List<Arrival> arrivals =
                experiment.runFetches(options.trialCount() * TRIAL_FACTOR, experiment::startTunnelFetch);
        List<Arrival> control = experiment.runFetches(options.trialCount(), network::startPlainDownload);
        // A blind guess within the color succeeds in 4/n of the trials, so the limit scales in the same way.
        double limit = MAX_SUCCESS_AT_TARGET_SIZE
                * Math.max(1, (double) SimulationOptions.TARGET_NODE_COUNT / options.nodeCount());
        return List.of(new Finding(
                "reader named by the exit's best strategy (blind guess: "
                        + Share.formatPercent((double) Color.COUNT / options.nodeCount()) + ")",
                experiment.measureBestStrategy(arrivals),
                limit,
                experiment.measureBestStrategy(control)));
    }

    /** Half of the fetches are single requests, and half are key paths in a batch, as those of a file are. */
    private void startTunnelFetch(SimulatedNode reader, List<ChunkKey> keys) {
        ChunkSession session = reader.getProtocolNode().getSharedSession();
        ChunkKey key = keys.getFirst();
        if (network.getRandom().nextBoolean()) {
            session.fetch(key, ChunkSession.Urgency.INTERACTIVE, _ -> {});
            return;
        }
        KeyPath root = KeyPath.of(network.drawKeys(1).getFirst());
        PendingKey pendingKey = new PendingKey(List.of(root.append(new KeySlot(0, key))));
        session.fetch(pendingKey, new RequestGroup(pendingKey, 0), _ -> {});
        reader.getScheduler().schedule(ROOT_FETCH_TIME, () -> pendingKey.resolve(key));
    }

    private List<Arrival> runFetches(int trialCount, BiConsumer<SimulatedNode, List<ChunkKey>> startFetch) {
        return network
                .runTrials(trialCount, 1, FETCH_TIME, () -> {
                    Trial trial = new Trial(network.drawNode(), network.simulator.getNanoTime());
                    List<ChunkKey> keys = network.drawKeys(1);
                    trialByKey.put(keys.getFirst(), trial);
                    startFetch.accept(trial.reader, keys);
                    return trial;
                })
                .stream()
                .flatMap(trial -> Stream.ofNullable(trial.arrival))
                .toList();
    }

    private Share measureBestStrategy(List<Arrival> arrivals) {
        double meanDetourNanos = arrivals.stream()
                .mapToLong(arrival -> getDetourNanos(arrival, arrival.reader()))
                .average()
                .orElse(0);
        return Stream.<Predicate<Arrival>>of(
                        arrival -> arrival.reader().equals(arrival.predecessor()),
                        arrival -> arrival.reader().equals(arrival.tunnelPeer()),
                        arrival -> isBestCandidate(
                                arrival, node -> Math.abs(getDetourNanos(arrival, node) - meanDetourNanos)),
                        arrival -> isBestCandidate(
                                arrival,
                                node -> Locations.getDistance(
                                        node.getMember().getLocation(),
                                        arrival.predecessor().getMember().getLocation())))
                .map(strategy -> Share.measure(arrivals, strategy))
                .max(Comparator.comparingDouble(Share::value))
                .orElseThrow();
    }

    /** The part of the observed round trip that the stem must explain if {@code candidate} is the reader. */
    private long getDetourNanos(Arrival arrival, SimulatedNode candidate) {
        return arrival.roundTripNanos()
                - network.simulator.getRoundTripNanos(arrival.receiver(), arrival.predecessor())
                - network.simulator.getRoundTripNanos(arrival.predecessor(), candidate);
    }

    private boolean isBestCandidate(Arrival arrival, ToDoubleFunction<SimulatedNode> getCost) {
        List<SimulatedNode> candidates =
                nodesByColor.getOrDefault(arrival.reader().getMember().color(), List.of());
        return Collections.min(candidates, Comparator.comparingDouble(getCost)).equals(arrival.reader());
    }

    private final class Observer implements Interceptor {
        private final SimulatedNode node;
        private final Map<Color, SimulatedNode> tunnelPeerByColor = new EnumMap<>(Color.class);
        private @Nullable Link currentLink;

        Observer(SimulatedNode node) {
            this.node = node;
        }

        @Override
        public void onReceive(Link link, Message message, Link.Listener protocol) {
            currentLink = link;
            if (message instanceof Message.Request(var _, Query.OpenTunnel _)
                    || message instanceof Message.Response(var _, Answer.TunnelOpened _)) {
                tunnelPeerByColor.put(link.getRemoteMember().color(), network.getRemoteNode(link));
            }
            recordArrival(DownloadTrace.findRequestedKey(message));
            protocol.onMessage(message);
        }

        @Override
        public TunnelMessage onExitReceive(TunnelMessage message) {
            SimulatedChunk.listFetchedKeys(message).forEach(this::recordArrival);
            return message;
        }

        private void recordArrival(@Nullable ChunkKey key) {
            if (trialByKey.get(key) instanceof Trial trial && currentLink != null) {
                trial.recordArrival(new Arrival(
                        trial.reader,
                        node,
                        network.getRemoteNode(currentLink),
                        2 * (node.getScheduler().getNanoTime() - trial.startNanos),
                        tunnelPeerByColor.get(trial.reader.getMember().color())));
            }
        }
    }
}
