package org.zinder.zircon.core.ring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.placement.FakeNeighbor;
import org.zinder.zircon.core.ring.SizeEstimate.Sample;

class SizeEstimateTest {
    @Property(tries = 50, seed = "1")
    void ringWithoutUnknownNodesIsCounted(@ForAll long seed, @ForAll @IntRange(min = 1, max = 28) int nodeCount) {
        assertThat(createSamples(seed, nodeCount)).allMatch(sample -> sample.size() == nodeCount);
    }

    @Test
    void manySamplesOfOneDenseArcCountOnlyForThatArc() {
        long sixteenth = 1L << 60;
        List<Sample> samples = new ArrayList<>();
        IntStream.range(0, 32).forEach(index -> samples.add(new Sample(index * (sixteenth / 16), 130)));
        IntStream.range(3, 16).forEach(index -> samples.add(new Sample(index * sixteenth, 90)));

        // 3/16 of the ring has the density of 130 nodes, and the rest that of 90.
        assertThat(SizeEstimate.combineSamples(samples).size()).isBetween(97, 98);
    }

    @Property(tries = 300, seed = "1")
    void oneLiarLeavesTheEstimateInTheRangeOfTheHonestSamples(
            @ForAll long seed, @ForAll @IntRange(min = 2, max = 50) int honestCount, @ForAll long liarLocation) {
        List<Sample> honestSamples = createSamples(seed, 100).subList(0, honestCount);
        IntSummaryStatistics range =
                honestSamples.stream().mapToInt(Sample::size).summaryStatistics();
        for (int claimedSize : new int[] {1, 100, Integer.MAX_VALUE}) {
            List<Sample> samples = new ArrayList<>(honestSamples);
            samples.add(new Sample(liarLocation, claimedSize));
            SizeEstimate estimate = SizeEstimate.combineSamples(samples);

            assertThat(estimate.size()).isBetween(range.getMin(), range.getMax());
            assertThat(estimate.lowerBound()).isLessThanOrEqualTo(estimate.size());
        }
    }

    @Test
    void claimOfASinglePeerGivesNoLowerBound() {
        assertThat(SizeEstimate.combineSamples(List.of(new Sample(0, 1_000_000)))
                        .lowerBound())
                .isZero();
    }

    /** The sample of every node of a random ring, in no order of location. */
    private static List<Sample> createSamples(long seed, int nodeCount) {
        RandomGenerator random = new SplittableRandom(seed);
        List<Member> members = IntStream.range(0, nodeCount)
                .mapToObj(index -> new Member(
                        new NodeId(random.nextLong(), index), Role.VOLUNTEER, Color.ALL.get(index % Color.COUNT)))
                .toList();
        return members.stream().map(self -> createSample(self, members)).toList();
    }

    private static Sample createSample(Member self, List<Member> members) {
        List<Member> others =
                members.stream().filter(member -> !member.equals(self)).toList();
        List<FakeNeighbor> neighbors =
                RingSlots.selectNearest(self.getLocation(), others, Member::getLocation, Member::color).stream()
                        .map(FakeNeighbor::new)
                        .toList();
        return new Sample(self.getLocation(), SizeEstimate.estimateLocalSize(neighbors));
    }
}
