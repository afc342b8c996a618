package org.zinder.zircon.testbed.simulation.scenario;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.StampedChunk;
import org.zinder.zircon.testbed.load.ChurnModel;
import org.zinder.zircon.testbed.simulation.SimulatedChunk;
import org.zinder.zircon.testbed.simulation.SimulatedCryptography;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/**
 * Fills the disks as six days of churn would have, the mean life of a disk. Returning nodes accumulate surplus copies
 * for that long, and until then repair costs more than its stationary rate. It draws a past for each node, and at
 * intervals runs {@link InstantRepair}. It misses shorter sessions, so it errs toward fewer copies.
 */
final class DiskHistory {
    private static final int STEP_COUNT = 192;
    private static final double STEP_SECONDS = 45 * 60;

    /** Full nodes hand keys on in chains, one link in each round. An overfull network may never settle. */
    private static final int MAX_FINAL_ROUND_COUNT = 100;

    private static final int WIDENING_ROUND_COUNT = 30;

    private final List<ChunkKey> samples;
    private final List<ModelDisk> disks;
    private final InstantRepair repair;

    /** Bit {@code i} of a set of steps refers to {@code i} steps before the start of the run. */
    private record Past(ModelDisk disk, BitSet onlineSteps, BitSet replacedSteps) {}

    DiskHistory(Archive archive, List<SimulatedNode> ringNodes, int replicaCount) {
        this.samples = archive.getSamples();
        long[] keyLocations = samples.stream().mapToLong(ChunkKey::getLocation).toArray();
        long keyCostBytes = ringNodes.getFirst().getChunkStore().getCostBytes(samples.getFirst());
        this.disks = ringNodes.stream()
                .map(node -> new ModelDisk(node, keyLocations, keyCostBytes))
                .sorted(Comparator.comparingLong(disk -> disk.location))
                .toList();
        this.repair = new InstantRepair(keyLocations, replicaCount);
    }

    /** Models the past. Nodes without an entry in {@code sessions} are absent at its end. */
    void replayChurn(Map<SimulatedNode, ChurnModel.Session> sessions, ChurnModel churn, RandomGenerator random) {
        List<Past> pasts = disks.stream()
                .map(disk -> drawPast(disk, sessions.get(disk.node), churn, random))
                .toList();
        for (int step = STEP_COUNT - 1; step >= 0; step--) {
            List<ModelDisk> online = new ArrayList<>();
            for (Past past : pasts) {
                if (past.replacedSteps.get(step)) {
                    past.disk.wipeKeys();
                }
                if (past.onlineSteps.get(step)) {
                    online.add(past.disk);
                }
            }
            repair.runRound(online, true);
        }
    }

    /** Instead of a past, gives absent nodes the copies that they would hold if all nodes were online. */
    void placeOnAllNodes() {
        repair.runRound(disks, true);
    }

    /** Completes the repair among {@code onlineNodes}, and writes the disks of all nodes. */
    void writeDisks(Set<SimulatedNode> onlineNodes) {
        List<ModelDisk> online =
                disks.stream().filter(disk -> onlineNodes.contains(disk.node)).toList();
        int roundCount = 0;
        while (roundCount < MAX_FINAL_ROUND_COUNT && repair.runRound(online, roundCount < WIDENING_ROUND_COUNT)) {
            roundCount++;
        }
        List<StampedChunk> chunks = samples.stream()
                .map(key -> SimulatedCryptography.stampChunk(new SimulatedChunk(key)))
                .toList();
        disks.parallelStream()
                .forEach(disk -> disk.streamKeys()
                        .sorted()
                        .forEach(key -> disk.node.getChunkStore().putChunk(chunks.get(key))));
    }

    /** A node that left for good is modelled as an earlier owner of the location of its replacement. */
    private static Past drawPast(
            ModelDisk disk, ChurnModel.@Nullable Session session, ChurnModel churn, RandomGenerator random) {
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
        return new Past(disk, onlineSteps, replacedSteps);
    }
}
