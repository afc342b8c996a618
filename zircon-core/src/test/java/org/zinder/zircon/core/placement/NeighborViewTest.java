package org.zinder.zircon.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.link.Neighbor;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Locations;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.ring.RingSlots;

class NeighborViewTest {
    private static final int REPLICA_COUNT = 12;

    private static List<Member> createMembers(int count, RandomGenerator random) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Member(
                        new NodeId(random.nextLong(), index), Role.VOLUNTEER, Color.ALL.get(index % Color.COUNT)))
                .toList();
    }

    private static NeighborView createView(Member self, List<Member> members, Map<NodeId, Long> radii) {
        List<Member> others =
                members.stream().filter(member -> !member.equals(self)).toList();
        List<Neighbor> neighbors =
                RingSlots.selectNearest(self.getLocation(), others, Member::getLocation, Member::color).stream()
                        .<Neighbor>map(FakeNeighbor::new)
                        .toList();
        return new NeighborView(self, neighbors, radii, REPLICA_COUNT, members.size());
    }

    @Property(tries = 60, seed = "1")
    void nodesAgreeOnWhoPullsWithoutGlobalKnowledge(
            @ForAll long seed, @ForAll @IntRange(min = 16, max = 120) int nodeCount) {
        RandomGenerator random = new SplittableRandom(seed);
        List<Member> members = createMembers(nodeCount, random);
        Map<NodeId, Long> radii = Map.of(members.getFirst().id(), random.nextLong(Long.MAX_VALUE / nodeCount * 8));
        List<NeighborView> views =
                members.stream().map(self -> createView(self, members, radii)).toList();
        for (int count = 0; count < 50; count++) {
            long location = random.nextLong();
            int[] countsByColor = new int[Color.COUNT];
            List<Member> expected = members.stream()
                    .filter(member -> Locations.getDistance(member.getLocation(), location)
                            <= radii.getOrDefault(member.id(), Long.MAX_VALUE))
                    .sorted(Comparator.comparingLong(member -> Locations.getDistance(member.getLocation(), location)))
                    .filter(member -> countsByColor[member.color().getIndex()]++ < REPLICA_COUNT / Color.COUNT)
                    .toList();

            assertThat(views.stream()
                            .filter(view -> view.toArc(view.getReplicaExtent()).contains(location))
                            .filter(view -> NodeSets.contains(
                                    view.getPlacement(location).selectRecipients(0, 0), NeighborView.SELF_INDEX))
                            .map(NeighborView::getSelf))
                    .containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    @Test
    void displacedCopiesCountTowardTheQuota() {
        List<Member> members = createMembers(16, new SplittableRandom(1));
        NeighborView view = createView(members.getFirst(), members, Map.of());
        Placement placement = view.getPlacement(view.getSelf().getLocation());
        long withoutSelf = placement.getReplicaSet() & ~NeighborView.SELF;

        assertThat(placement.selectRecipients(withoutSelf, 0)).isEqualTo(NeighborView.SELF);
        assertThat(placement.selectRecipients(withoutSelf | (view.getOwnColorNodes() & ~NeighborView.SELF), 0))
                .isZero();
    }

    @Test
    void otherColorsFillInForExcludedNodes() {
        List<Member> members = createMembers(16, new SplittableRandom(2));
        NeighborView view = createView(members.getFirst(), members, Map.of());

        assertThat(view.getPlacement(0).selectRecipients(0, view.getOwnColorNodes()))
                .isEqualTo(view.getOtherNodes() & ~view.getOwnColorNodes());
    }
}
