package org.zinder.zircon.testbed.simulation.scenario;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Locations;
import org.zinder.zircon.core.model.StampedChunk;
import org.zinder.zircon.testbed.simulation.MemoryChunkStore;
import org.zinder.zircon.testbed.simulation.SimulatedChunk;
import org.zinder.zircon.testbed.simulation.SimulatedCryptography;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/**
 * Puts each sampled key on the closest online nodes of one color that have space. Offers are made in order of distance
 * over the whole ring, so a small disk fills with its nearest keys, as if the node had narrowed its range. An absent node
 * takes a copy wherever it would be a replica, but does not count as one.
 */
final class Preloader {
    /** Leaves the space that a node keeps free for inserts. */
    private static final double MAX_FILL_SHARE = 0.85;

    private final List<SimulatedNode> ring;
    private final long[] locations;
    private final Set<SimulatedNode> absentNodes;

    private Preloader(Stream<SimulatedNode> nodes, Set<SimulatedNode> absentNodes) {
        this.ring = nodes.sorted(
                        Comparator.comparingLong(node -> node.getMember().getLocation()))
                .toList();
        this.locations =
                ring.stream().mapToLong(node -> node.getMember().getLocation()).toArray();
        this.absentNodes = absentNodes;
    }

    /** Fills the disks of {@code ringNodes}, which include {@code absentNodes}. */
    static void preloadArchive(
            Archive archive, List<SimulatedNode> ringNodes, Set<SimulatedNode> absentNodes, int replicaCount) {
        List<StampedChunk> chunks = archive.getSamples().stream()
                .map(key -> SimulatedCryptography.stampChunk(new SimulatedChunk(key)))
                .toList();
        Color.ALL.parallelStream()
                .forEach(color -> new Preloader(
                                ringNodes.stream()
                                        .filter(node -> node.getMember().color() == color),
                                absentNodes)
                        .placeChunks(chunks, replicaCount / Color.COUNT));
    }

    private void placeChunks(List<StampedChunk> chunks, int copyCount) {
        if (ring.isEmpty()) {
            return;
        }
        Queue<Placement> placements = new PriorityQueue<>(Comparator.comparingLong(placement -> placement.distance));
        chunks.forEach(chunk -> placements.add(new Placement(chunk, copyCount)));
        while (placements.poll() instanceof Placement placement) {
            if (placement.offerAndAdvance()) {
                placements.add(placement);
            }
        }
    }

    /** Walks outward from one key. The two indices are those of the next candidate on each side. */
    private final class Placement {
        private final StampedChunk chunk;
        private int missingCount;
        private int lowerIndex;
        private int upperIndex;
        private long distance;

        Placement(StampedChunk chunk, int copyCount) {
            this.chunk = chunk;
            this.missingCount = copyCount;
            int searchResult = Arrays.binarySearch(locations, chunk.getKey().getLocation());
            this.upperIndex = searchResult < 0 ? -searchResult - 1 : searchResult;
            this.lowerIndex = upperIndex - 1;
            this.distance = Math.min(getDistance(lowerIndex), getDistance(upperIndex));
        }

        /** Offers the chunk to the closest remaining node, and returns whether another should follow. */
        boolean offerAndAdvance() {
            int index = getDistance(lowerIndex) == distance ? lowerIndex-- : upperIndex++;
            SimulatedNode node = ring.get(Math.floorMod(index, ring.size()));
            MemoryChunkStore disk = node.getChunkStore();
            if (disk.getUsedBytes() < MAX_FILL_SHARE * disk.getCapacityBytes()
                    && disk.putChunk(chunk)
                    && !absentNodes.contains(node)) {
                missingCount--;
            }
            distance = Math.min(getDistance(lowerIndex), getDistance(upperIndex));
            return missingCount > 0 && upperIndex - lowerIndex <= ring.size();
        }

        private long getDistance(int index) {
            return Locations.getDistance(
                    locations[Math.floorMod(index, locations.length)],
                    chunk.getKey().getLocation());
        }
    }
}
