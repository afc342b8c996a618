package org.zinder.zircon.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.model.ArcSet;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Extent;
import org.zinder.zircon.core.model.Locations;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.model.StorageRange;

class PlacementTest {
    private static final ColorLimits LIMITS = new ColorLimits(12);
    private static final StorageRange UNLIMITED =
            new StorageRange(Extent.WHOLE_RING, StorageRange.UNLIMITED_RADIUS, true);

    /** The node of index {@code i} is at distance {@code 100 * (i + 1)} from location 0, and has color {@code i % 4}. */
    private static Placement createPlacement(int nodeCount, IntFunction<StorageRange> rangeByIndex) {
        return new Placement(
                IntStream.range(0, nodeCount)
                        .mapToObj(index -> createNode(100L * (index + 1), index, rangeByIndex.apply(index)))
                        .toList(),
                0,
                LIMITS);
    }

    private static StorageNode createNode(long location, int colorIndex, StorageRange range) {
        return StorageNode.of(
                new Member(new NodeId(location, 0), Role.VOLUNTEER, Color.ALL.get(colorIndex % Color.COUNT)), range);
    }

    private static NodeSet createSet(int... indexes) {
        return IntStream.of(indexes).mapToObj(NodeSet::of).reduce(NodeSet.EMPTY, NodeSet::with);
    }

    @Property(tries = 150, seed = "1")
    void sweepFindsExactlyTheLocationsAtWhichPlacementSelectsANode(
            @ForAll long seed, @ForAll @IntRange(min = 12, max = 80) int nodeCount) {
        RandomGenerator random = new SplittableRandom(seed);
        double fullShare = random.nextDouble(1.2);
        long origin = random.nextLong();
        List<StorageNode> nodes = random.longs(nodeCount)
                .sorted()
                .mapToObj(location -> createNode(
                        origin + location,
                        random.nextInt(Color.COUNT),
                        new StorageRange(
                                random.nextInt(4) == 0
                                        ? Extent.WHOLE_RING
                                        : new Extent(random.nextLong(Long.MAX_VALUE), random.nextLong(Long.MAX_VALUE)),
                                random.nextDouble() < fullShare
                                        ? random.nextLong(Long.MAX_VALUE / 3)
                                        : StorageRange.UNLIMITED_RADIUS,
                                random.nextInt(8) > 0)))
                .toList();
        ArcSet replicaArcs = PlacementSweep.findReplicaArcs(nodes, LIMITS);
        ArcSet fallbackArcs = PlacementSweep.findFallbackArcs(nodes, LIMITS);

        for (int count = 0; count < 200; count++) {
            long location = random.nextLong();
            Placement placement = new Placement(nodes, location, LIMITS);
            NodeSet holders = placement.getNeighborhood().filter(_ -> random.nextInt(3) == 0);
            boolean inRadius = nodes.getFirst().getCoverage(location) == StorageNode.Coverage.RADIUS;

            if (nodes.getFirst().range().hasCapacity()) {
                assertThat(replicaArcs.contains(location))
                        .isEqualTo(placement.getRepairSet().contains(0));
            }
            assertThat(replicaArcs.contains(location)
                            || !placement.getReplicaSet().contains(0))
                    .isTrue();
            assertThat(fallbackArcs.contains(location))
                    .isEqualTo(placement.getCandidates().contains(0) && !inRadius);
            assertThat(placement.selectRepairRecipients(holders, NodeSet.EMPTY).without(placement.getRepairSet()))
                    .isEqualTo(NodeSet.EMPTY);
        }
    }

    /** The first of {@code nodes} with the extent that it requires. */
    private static StorageNode limitExtent(List<StorageNode> nodes) {
        StorageNode self = nodes.getFirst();
        List<StorageNode> sameColorNodes = nodes.stream()
                .skip(1)
                .filter(node -> node.color() == self.color())
                .toList();
        long radius = self.range().radius();
        Extent extent =
                new ExtentRule(self.location(), sameColorNodes, LIMITS, nodes.size()).getRequiredExtent(radius, 0);
        return createNode(self.location(), self.color().getIndex(), new StorageRange(extent, radius, true));
    }

    /** The nodes whose extents overlap that of {@code self}, in clockwise order from it. */
    private static List<StorageNode> listVisibleNodes(StorageNode self, List<StorageNode> nodes) {
        return nodes.stream()
                .filter(node -> node.arc().overlaps(self.arc()))
                .sorted(Comparator.comparing(node -> node.location() - self.location(), Long::compareUnsigned))
                .toList();
    }

    @Property(tries = 60, seed = "1")
    void nodesAgreeOnTheReplicaSetWithoutGlobalKnowledge(
            @ForAll long seed, @ForAll @IntRange(min = 16, max = 120) int nodeCount) {
        RandomGenerator random = new SplittableRandom(seed);
        StorageRange narrowed =
                new StorageRange(Extent.WHOLE_RING, random.nextLong(Long.MAX_VALUE / nodeCount * 8), true);
        List<StorageNode> initialNodes = IntStream.range(0, nodeCount)
                .mapToObj(index -> createNode(random.nextLong(), index, index == 0 ? narrowed : UNLIMITED))
                .toList();
        List<StorageNode> nodes = initialNodes.stream()
                .map(node -> limitExtent(listVisibleNodes(node, initialNodes)))
                .toList();
        List<List<StorageNode>> views =
                nodes.stream().map(node -> listVisibleNodes(node, nodes)).toList();

        for (long location : random.longs(50).toArray()) {
            int[] countsByColor = new int[Color.COUNT];
            List<StorageNode> expected = nodes.stream()
                    .filter(node -> Locations.getDistance(node.location(), location)
                            <= node.range().radius())
                    .sorted(Comparator.comparingLong(node -> Locations.getDistance(node.location(), location)))
                    .filter(node -> countsByColor[node.color().getIndex()]++ < LIMITS.getQuota())
                    .toList();

            assertThat(views.stream()
                            .filter(view -> new Placement(view, location, LIMITS)
                                    .getRepairSet()
                                    .contains(0))
                            .map(List::getFirst))
                    .containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    @Test
    void replicaSetAndNeighborhoodAreTheClosestNodesOfEachColor() {
        Placement placement = createPlacement(40, _ -> UNLIMITED);

        assertThat(placement.getReplicaSet())
                .isEqualTo(createSet(IntStream.range(0, 12).toArray()));
        assertThat(placement.getNeighborhood())
                .isEqualTo(createSet(IntStream.range(0, 24).toArray()));
    }

    @Test
    void displacedCopyCountsOnlyInsideTheNeighborhood() {
        Placement placement = createPlacement(40, _ -> UNLIMITED);
        NodeSet holders = placement.getReplicaSet().without(0);

        assertThat(placement.selectRepairRecipients(holders.with(20), NodeSet.EMPTY))
                .isEqualTo(NodeSet.EMPTY);
        assertThat(placement.selectRepairRecipients(holders.with(24), NodeSet.EMPTY))
                .isEqualTo(NodeSet.of(0));
    }

    @Test
    void fullColorKeepsTwoFallbackCopiesAndOtherColorsFillIn() {
        Placement placement = createPlacement(
                16, index -> index % 4 == 3 ? new StorageRange(Extent.WHOLE_RING, 390, true) : UNLIMITED);

        assertThat(placement.getReplicaSet()).isEqualTo(createSet(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12));
    }

    @Test
    void repairDoesNotWaitForANodeWithoutCapacity() {
        Placement placement = createPlacement(
                16, index -> new StorageRange(Extent.WHOLE_RING, StorageRange.UNLIMITED_RADIUS, index != 0));

        assertThat(placement.selectRepairRecipients(
                        createSet(IntStream.range(1, 12).toArray()), NodeSet.EMPTY))
                .isEqualTo(NodeSet.of(12));
    }

    @Test
    void copyIsRedundantOnlyIfItsColorKeepsItsMinimum() {
        Placement placement = createPlacement(24, _ -> UNLIMITED);
        NodeSet otherColors = createSet(1, 2, 3, 5, 6, 7, 9, 10, 11, 13, 14, 15);

        assertThat(placement.isRedundant(12, otherColors.with(createSet(0, 12))))
                .isFalse();
        assertThat(placement.isRedundant(12, otherColors.with(createSet(0, 4, 12))))
                .isTrue();
        assertThat(placement.isRedundant(
                        12, placement.getReplicaSet().without(1).with(12)))
                .isFalse();
    }
}
