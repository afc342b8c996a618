package org.zinder.zircon.testbed.simulation.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.link.Neighbor;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.Query;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Locations;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.StampedChunk;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.NodeSets;
import org.zinder.zircon.core.ring.RingView;
import org.zinder.zircon.testbed.simulation.MemoryChunkStore;
import org.zinder.zircon.testbed.simulation.SimulatedChunk;
import org.zinder.zircon.testbed.simulation.SimulatedCryptography;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/**
 * Fills the disks as two days of churn would have. Returning nodes accumulate surplus copies for about that long, and
 * until then repair costs several times its stationary rate. It draws a past for each node, and at intervals applies the
 * production placement rule with instant transfers. It misses shorter absences, so it errs toward fewer copies.
 */
final class DiskHistory {
    private static final int STEP_COUNT = 64;
    private static final double STEP_SECONDS = 45 * 60;
    /** The share of its capacity to which a full node narrows its range. */
    private static final double RANGE_FILL_SHARE = 0.85;

    private static final double MAX_FILL_SHARE = 0.94;

    private final List<StampedChunk> chunks;
    private final long[] chunkLocations;
    private final int replicaCount;
    private final Map<NodeId, Long> radii = new HashMap<>();

    /** Bit {@code i} of each mask refers to {@code i} steps before the start of the run. */
    private record Past(SimulatedNode node, long onlineSteps, long replacedSteps) implements Neighbor {
        @Override
        public Member getMember() {
            return node.getMember();
        }

        @Override
        public long getRoundTripNanos() {
            return 0;
        }

        @Override
        public int getUplinkBytesPerSecond() {
            return 0;
        }

        @Override
        public boolean isSuspected() {
            return false;
        }

        @Override
        public boolean send(Message message, TrafficClass trafficClass) {
            throw new UnsupportedOperationException("placement sends no messages");
        }

        @Override
        public Cancellable request(
                Query query, TrafficClass trafficClass, Duration timeout, Consumer<Answer> callback) {
            throw new UnsupportedOperationException("placement sends no messages");
        }
    }

    DiskHistory(Archive archive, int replicaCount) {
        this.chunks = archive.getSamples().stream()
                .map(key -> SimulatedCryptography.stampChunk(new SimulatedChunk(key)))
                .toList();
        this.chunkLocations =
                archive.getSamples().stream().mapToLong(ChunkKey::getLocation).toArray();
        this.replicaCount = replicaCount;
    }

    /** Fills the disks of {@code ringNodes}, of which those without an entry in {@code sessions} are absent. */
    void preloadDisks(
            List<SimulatedNode> ringNodes,
            Map<SimulatedNode, ChurnModel.Session> sessions,
            ChurnModel churn,
            RandomGenerator random) {
        double archiveBytes =
                (double) chunks.size() * Archive.getCostBytes(chunks.getFirst().getKey());
        List<Past> ring = new ArrayList<>();
        for (SimulatedNode node : ringNodes) {
            double ringShare = RANGE_FILL_SHARE * node.getChunkStore().getCapacityBytes() / archiveBytes;
            radii.put(node.getMember().id(), (long) (ringShare * Locations.RING_SIZE / 2));
            ring.add(drawPast(node, sessions.get(node), churn, random));
        }
        ring.sort(Comparator.comparingLong(past -> past.getMember().getLocation()));
        for (int step = STEP_COUNT - 1; step >= 0; step--) {
            long stepBit = 1L << step;
            ring.stream()
                    .filter(past -> (past.replacedSteps & stepBit) != 0)
                    .forEach(past -> past.node.getChunkStore().wipeChunks());
            repairDisks(ring.stream()
                    .filter(past -> (past.onlineSteps & stepBit) != 0)
                    .toList());
        }
    }

    /** A node that left for good is modelled as an earlier owner of the location of its replacement. */
    private static Past drawPast(
            SimulatedNode node, ChurnModel.@Nullable Session session, ChurnModel churn, RandomGenerator random) {
        long onlineSteps = 0;
        long replacedSteps = 0;
        double endSeconds = session != null ? 0 : churn.drawAbsenceSeconds(random);

        double sessionSeconds = session != null ? session.ageSeconds() : churn.drawSessionSeconds(random);
        while (endSeconds < STEP_COUNT * STEP_SECONDS) {
            double startSeconds = endSeconds + sessionSeconds;
            int earliestStep = (int) (startSeconds / STEP_SECONDS);
            for (int step = (int) Math.ceil(endSeconds / STEP_SECONDS);
                    step <= Math.min(earliestStep, STEP_COUNT - 1);
                    step++) {
                onlineSteps |= 1L << step;
            }
            boolean returned = random.nextDouble() < churn.getReturnProbability();
            replacedSteps |= !returned && earliestStep < STEP_COUNT ? 1L << earliestStep : 0;
            endSeconds = startSeconds + (returned ? churn.drawAbsenceSeconds(random) : 0);
            sessionSeconds = churn.drawSessionSeconds(random);
        }
        return new Past(node, onlineSteps, replacedSteps);
    }

    /** All nodes decide before any writes, so the result does not depend on the threads. */
    private void repairDisks(List<Past> online) {
        List<List<StampedChunk>> pulls = IntStream.range(0, online.size())
                .parallel()
                .mapToObj(index -> selectPulls(
                        createView(online, index), online.get(index).node.getChunkStore()))
                .toList();
        IntStream.range(0, online.size()).parallel().forEach(index -> {
            MemoryChunkStore disk = online.get(index).node.getChunkStore();
            pulls.get(index).stream()
                    .takeWhile(_ -> disk.getUsedBytes() < MAX_FILL_SHARE * disk.getCapacityBytes())
                    .forEach(disk::putChunk);
        });
    }

    /** Scans outward in the sorted ring. {@code RingSlots} gives the same nodes, but sorts all nodes for each view. */
    private NeighborView createView(List<Past> online, int selfIndex) {
        Map<Integer, Neighbor> neighborsByOffset = new TreeMap<>();
        int lastOffset = online.size() - 1;
        for (boolean isClockwise : new boolean[] {true, false}) {
            int[] colorCounts = new int[Color.COUNT];
            int missingCount = Color.COUNT * RingView.NEIGHBORS_PER_COLOR_AND_SIDE;
            for (int step = 1; step <= lastOffset && missingCount > 0; step++) {
                Past past = online.get(Math.floorMod(selfIndex + (isClockwise ? step : -step), online.size()));
                if (colorCounts[past.getMember().color().getIndex()]++ < RingView.NEIGHBORS_PER_COLOR_AND_SIDE) {
                    missingCount--;
                    neighborsByOffset.put(isClockwise ? step : online.size() - step, past);
                }
            }
        }
        return new NeighborView(
                online.get(selfIndex).getMember(),
                List.copyOf(neighborsByOffset.values()),
                radii,
                replicaCount,
                online.size());
    }

    private List<StampedChunk> selectPulls(NeighborView view, MemoryChunkStore disk) {
        Arc arc = view.toArc(view.getRepairExtent());
        int searchResult = Arrays.binarySearch(chunkLocations, arc.start());
        int firstIndex = searchResult < 0 ? -searchResult - 1 : searchResult;
        List<StampedChunk> pulls = new ArrayList<>();
        for (int step = 0; step < chunks.size(); step++) {
            StampedChunk chunk = chunks.get((firstIndex + step) % chunks.size());
            ChunkKey key = chunk.getKey();
            if (!arc.contains(key.getLocation())) {
                break;
            }
            if (!disk.hasChunk(key)) {
                long holders = view.selectNodes(
                        neighbor -> ((Past) neighbor).node.getChunkStore().hasChunk(key));
                long recipients = view.getPlacement(key.getLocation()).selectRepairRecipients(holders, 0);
                if (NodeSets.contains(recipients, NeighborView.SELF_INDEX)) {
                    pulls.add(chunk);
                }
            }
        }
        return pulls;
    }
}
