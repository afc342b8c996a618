package org.zinder.zircon.testbed.simulation.scenario;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Extent;
import org.zinder.zircon.core.placement.ColorLimits;
import org.zinder.zircon.core.placement.ExtentRule;
import org.zinder.zircon.core.placement.NodeSet;
import org.zinder.zircon.core.placement.Placement;
import org.zinder.zircon.core.placement.StorageNode;

/**
 * Applies the production placement rules to {@link ModelDisk}s, with global knowledge and instant transfers. All nodes
 * decide before any writes, so the result does not depend on the threads.
 */
final class InstantRepair {
    /** The keys that share one list of the nodes whose extents overlap them. */
    private static final int BLOCK_KEY_COUNT = 32;

    /** The nodes of one color within twice the longest extent, with a margin. */
    private static final int SAME_COLOR_NODES_PER_SIDE = 3 * ExtentRule.MAX_EXTENT_GAPS / Color.COUNT;

    private final long[] keyLocations;
    private final ColorLimits limits;

    /** {@code keyLocations} are in ascending order. */
    InstantRepair(long[] keyLocations, int replicaCount) {
        this.keyLocations = keyLocations;
        this.limits = new ColorLimits(replicaCount);
    }

    /** The index of the first key at or clockwise of {@code location}. */
    static int findKey(long[] keyLocations, long location) {
        int searchResult = Arrays.binarySearch(keyLocations, location);
        return (searchResult < 0 ? -searchResult - 1 : searchResult) % keyLocations.length;
    }

    /** Lets each of {@code disks}, which are in ring order, pull, evict and adjust its radius. Returns whether any did. */
    boolean runRound(List<ModelDisk> disks, boolean mayWiden) {
        StorageNode[] nodes = computeRanges(disks);
        List<List<Integer>> blocks = listNodesByBlock(nodes);
        IntStream.range(0, blocks.size()).parallel().forEach(block -> {
            List<StorageNode> blockNodes =
                    blocks.get(block).stream().map(index -> nodes[index]).toList();
            List<ModelDisk> blockDisks =
                    blocks.get(block).stream().map(disks::get).toList();
            int endKey = Math.min((block + 1) * BLOCK_KEY_COUNT, keyLocations.length);
            for (int key = block * BLOCK_KEY_COUNT; key < endKey && !blockNodes.isEmpty(); key++) {
                placeKey(key, new Placement(blockNodes, keyLocations[key], limits), blockDisks);
            }
        });
        return IntStream.range(0, nodes.length)
                        .parallel()
                        .map(index -> disks.get(index).applyOffers(nodes[index].arc(), mayWiden) ? 1 : 0)
                        .sum()
                > 0;
    }

    private StorageNode[] computeRanges(List<ModelDisk> disks) {
        StorageNode[] nodes =
                disks.stream().map(disk -> disk.toStorageNode(Extent.NONE)).toArray(StorageNode[]::new);
        Color.ALL.parallelStream().forEach(color -> {
            int[] indexes = IntStream.range(0, nodes.length)
                    .filter(index -> disks.get(index).node.getMember().color() == color)
                    .toArray();
            // The extent of a full node depends on those of the unlimited ones.
            for (boolean unlimited : List.of(true, false)) {
                for (int rank = 0; rank < indexes.length; rank++) {
                    ModelDisk disk = disks.get(indexes[rank]);
                    if (nodes[indexes[rank]].range().isUnlimited() == unlimited) {
                        ExtentRule rule = new ExtentRule(
                                disk.location, listSurroundingNodes(nodes, indexes, rank), limits, nodes.length);
                        nodes[indexes[rank]] = disk.toStorageNode(disk.getExtent(rule));
                    }
                }
            }
        });
        return nodes;
    }

    /** A view of the nodes of {@code indexes} on both sides of the one of {@code rank}, clockwise from it. */
    private static List<StorageNode> listSurroundingNodes(StorageNode[] nodes, int[] indexes, int rank) {
        return new AbstractList<>() {
            @Override
            public StorageNode get(int position) {
                int offset = position < SAME_COLOR_NODES_PER_SIDE ? position + 1 : position - size();
                return nodes[indexes[Math.floorMod(rank + offset, indexes.length)]];
            }

            @Override
            public int size() {
                return Math.min(indexes.length - 1, 2 * SAME_COLOR_NODES_PER_SIDE);
            }
        };
    }

    private List<List<Integer>> listNodesByBlock(StorageNode[] nodes) {
        int blockCount = Math.ceilDiv(keyLocations.length, BLOCK_KEY_COUNT);
        List<List<Integer>> blocks =
                Stream.<List<Integer>>generate(ArrayList::new).limit(blockCount).toList();
        for (int index = 0; index < nodes.length; index++) {
            Arc arc = nodes[index].arc();
            int firstBlock = findKey(keyLocations, arc.start()) / BLOCK_KEY_COUNT;
            int block = firstBlock;
            do {
                blocks.get(block).add(index);
                block = (block + 1) % blockCount;
            } while (block != firstBlock && arc.contains(keyLocations[block * BLOCK_KEY_COUNT]));
        }
        return blocks;
    }

    private void placeKey(int key, Placement placement, List<ModelDisk> disks) {
        NodeSet holders =
                placement.getNeighborhood().filter(index -> disks.get(index).hasKey(key));
        NodeSet recipients =
                holders.isEmpty() ? placement.getRepairSet() : placement.selectRepairRecipients(holders, NodeSet.EMPTY);
        recipients.forEach(index -> disks.get(index).offerPull(key));
        NodeSet repairSet = null;
        for (int index = 0; index < disks.size(); index++) {
            ModelDisk disk = disks.get(index);
            if (!disk.needsSpace() || !disk.hasKey(key)) {
                continue;
            }
            if (holders.without(index).size() >= limits.replicaCount()) {
                repairSet = repairSet == null ? placement.getRepairSet() : repairSet;
                if (!repairSet.contains(index) && placement.isRedundant(index, holders)) {
                    holders = holders.without(index);
                    disk.offerEviction(key);
                    continue;
                }
            }
            if (disk.isOutsideRadius(key) && placement.getCandidates().contains(index)) {
                disk.countFallbackCopy();
            }
        }
    }
}
