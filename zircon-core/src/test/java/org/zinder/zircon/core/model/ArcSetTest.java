package org.zinder.zircon.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ArcSetTest {
    /** Arcs with these ends touch, share ends and wrap around. */
    private static final long[] LOCATIONS = {Long.MIN_VALUE, Long.MIN_VALUE + 1, -2, -1, 0, 1, 2, 50, Long.MAX_VALUE};

    private static Arc drawArc(RandomGenerator random) {
        return Arc.between(LOCATIONS[random.nextInt(LOCATIONS.length)], LOCATIONS[random.nextInt(LOCATIONS.length)]);
    }

    @Property(tries = 500, seed = "1")
    void operationsAgreeWithTheMembershipOfEachLocation(@ForAll long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        Arc first = drawArc(random);
        Arc second = drawArc(random);
        ArcSet difference = ArcSet.of(first).intersect(ArcSet.of(second).getComplement());

        for (long location : LOCATIONS) {
            boolean expected = first.contains(location) && !second.contains(location);
            assertThat(difference.contains(location)).isEqualTo(expected);
            assertThat(difference.listArcs().stream().filter(arc -> arc.contains(location)))
                    .hasSize(expected ? 1 : 0);
        }
        assertThat(ArcSet.of(first).overlaps(second)).isEqualTo(first.overlaps(second));
        assertThat(difference.containsAll(ArcSet.of(first))).isEqualTo(!first.overlaps(second));
    }

    @Property(tries = 500, seed = "1")
    void coveredArcsAreThoseThatEnoughSetsContain(@ForAll long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        List<ArcSet> sets = Stream.generate(() -> ArcSet.of(drawArc(random)).without(ArcSet.of(drawArc(random))))
                .limit(random.nextInt(6))
                .toList();
        int minCount = random.nextInt(1, 4);

        ArcSet covered = ArcSet.findCoveredArcs(sets, minCount);

        for (long location : LOCATIONS) {
            assertThat(covered.contains(location))
                    .isEqualTo(
                            sets.stream().filter(set -> set.contains(location)).count() >= minCount);
        }
    }
}
