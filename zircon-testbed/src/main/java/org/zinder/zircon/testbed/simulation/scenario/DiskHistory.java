package org.zinder.zircon.testbed.simulation.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
import org.zinder.zircon.core.model.Locations;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.StampedChunk;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.NodeSets;
import org.zinder.zircon.core.ring.RingSlots;
import org.zinder.zircon.testbed.simulation.MemoryChunkStore;
import org.zinder.zircon.testbed.simulation.SimulatedChunk;
import org.zinder.zircon.testbed.simulation.SimulatedCryptography;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/**
 * Fills the disks as six days of churn would have, the mean life of a disk. Returning nodes accumulate surplus copies
 * for that long, and until then repair costs more than its stationary rate. It draws a past for each node, and at intervals applies the
 * production placement rule with instant transfers. It misses shorter sessions, so it errs toward fewer copies.
 */
final class DiskHistory {
    private static final int STEP_COUNT = 192;
    private static final double STEP_SECONDS = 45 * 60;
    /** The share of its capacity to which a full node narrows its range. */
    private static final double RANGE_FILL_SHARE = 0.85;

    private static final double MAX_FILL_SHARE = 0.94;

    /** A color has fewer than its ring slots among this many nodes with probability 1e-5. */
    private static final int CANDIDATES_PER_SIDE = 64;

    /** More than a node holds on one side, which keeps its bit set short. */
    private static final int CHUNKS_BEFORE_NODE = 1024;

    private final List<StampedChunk> chunks;
    private final long[] chunkLocations;
    private final int replicaCount;
    private final Map<NodeId, Long> radii = new HashMap<>();

    /**
     * Bit {@code i} of a set of steps refers to {@code i} steps before the start of the run. {@code storedChunks} mirrors
     * the disk from {@code firstChunkIndex} on, for faster lookups.
     */
    private record Past(
            SimulatedNode node, BitSet onlineSteps, BitSet replacedSteps, int firstChunkIndex, BitSet storedChunks)
            implements Neighbor {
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
            List<Past> online = new ArrayList<>();
            for (Past past : ring) {
                if (past.replacedSteps.get(step)) {
                    past.node.getChunkStore().wipeChunks();
                    past.storedChunks.clear();
                }
                if (past.onlineSteps.get(step)) {
                    online.add(past);
                }
            }
            repairDisks(online);
        }
    }

    /** A node that left for good is modelled as an earlier owner of the location of its replacement. */
    private Past drawPast(
            SimulatedNode node, ChurnModel.@Nullable Session session, ChurnModel churn, RandomGenerator random) {
        BitSet onlineSteps = new BitSet();
        BitSet replacedSteps = new BitSet();
        double endSeconds = session != null ? 0 : churn.drawAbsenceSeconds(random);

        double sessionSeconds = session != null ? session.ageSeconds() : churn.drawSessionSeconds(random);
        while (endSeconds < STEP_COUNT * STEP_SECONDS) {
            double startSeconds = endSeconds + sessionSeconds;
            int earliestStep = (int) (startSeconds / STEP_SECONDS);
            for (int step = (int) Math.ceil(endSeconds / STEP_SECONDS);
                    step <= Math.min(earliestStep, STEP_COUNT - 1);
                    step++) {
                onlineSteps.set(step);
            }
            boolean returned = random.nextDouble() < churn.getReturnProbability();
            if (!returned && earliestStep < STEP_COUNT) {
                replacedSteps.set(earliestStep);
            }
            endSeconds = startSeconds + (returned ? churn.drawAbsenceSeconds(random) : 0);
            sessionSeconds = churn.drawSessionSeconds(random);
        }
        int firstChunkIndex =
                Math.floorMod(findChunkIndex(node.getMember().getLocation()) - CHUNKS_BEFORE_NODE, chunks.size());
        return new Past(node, onlineSteps, replacedSteps, firstChunkIndex, new BitSet());
    }

    /** All nodes decide before any writes, so the result does not depend on the threads. */
    private void repairDisks(List<Past> online) {
        List<int[]> pulls = IntStream.range(0, online.size())
                .parallel()
                .mapToObj(index -> selectPulls(createView(online, index), online.get(index)))
                .toList();
        IntStream.range(0, online.size()).parallel().forEach(index -> storeChunks(online.get(index), pulls.get(index)));
    }

    private void storeChunks(Past past, int[] chunkIndices) {
        MemoryChunkStore disk = past.node.getChunkStore();
        for (int index : chunkIndices) {
            if (disk.getUsedBytes() < MAX_FILL_SHARE * disk.getCapacityBytes() && disk.putChunk(chunks.get(index))) {
                past.storedChunks.set(getBitIndex(past, index));
            }
        }
    }

    private NeighborView createView(List<Past> online, int selfIndex) {
        int otherCount = online.size() - 1;
        int candidateCount = Math.min(otherCount, 2 * CANDIDATES_PER_SIDE);
        List<Neighbor> candidates = new ArrayList<>(candidateCount);
        for (int rank = 0; rank < candidateCount; rank++) {
            int offset = rank < CANDIDATES_PER_SIDE ? rank + 1 : rank - candidateCount;
            candidates.add(online.get(Math.floorMod(selfIndex + offset, online.size())));
        }
        Member self = online.get(selfIndex).getMember();
        List<Neighbor> neighbors = RingSlots.selectNearest(
                self.getLocation(),
                candidates,
                neighbor -> neighbor.getMember().getLocation(),
                neighbor -> neighbor.getMember().color());
        return new NeighborView(self, neighbors, radii, replicaCount, online.size());
    }

    /** Returns the indices of the chunks that {@code past} pulls. */
    private int[] selectPulls(NeighborView view, Past past) {
        Arc arc = view.toArc(view.getRepairExtent());
        int firstIndex = findChunkIndex(arc.start());
        return IntStream.range(0, chunks.size())
                .map(step -> (firstIndex + step) % chunks.size())
                .takeWhile(index -> arc.contains(chunkLocations[index]))
                .filter(index -> !hasChunk(past, index))
                .filter(index -> {
                    long holders = view.selectNodes(neighbor -> hasChunk((Past) neighbor, index));
                    long recipients = view.getPlacement(chunkLocations[index]).selectRepairRecipients(holders, 0);
                    return NodeSets.contains(recipients, NeighborView.SELF_INDEX);
                })
                .toArray();
    }

    private int findChunkIndex(long location) {
        int searchResult = Arrays.binarySearch(chunkLocations, location);
        return searchResult < 0 ? -searchResult - 1 : searchResult;
    }

    private boolean hasChunk(Past past, int chunkIndex) {
        return past.storedChunks.get(getBitIndex(past, chunkIndex));
    }

    private int getBitIndex(Past past, int chunkIndex) {
        int offset = chunkIndex - past.firstChunkIndex;
        return offset < 0 ? offset + chunks.size() : offset;
    }
}
