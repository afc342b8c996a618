package org.zinder.zircon.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ArcTest {
    private static final int PART_COUNT = 64;
    private static final long MIN_SPAN = 1 << 16;

    @Property(tries = 300, seed = "1")
    void partsTileTheArc(@ForAll long start, @ForAll long span, @ForAll @IntRange(max = PART_COUNT - 2) int index) {
        Arc arc = new Arc(start, span | MIN_SPAN);
        Arc head = arc.getParts(0, index, PART_COUNT);
        Arc tail = arc.getParts(index + 1, PART_COUNT - 1, PART_COUNT);

        assertThat(Arc.between(head.start(), tail.getEnd())).isEqualTo(arc);
        assertThat(tail.start()).isEqualTo(head.getEnd() + 1);
        assertThat(arc.getPartIndex(head.getEnd(), PART_COUNT)).isEqualTo(index);
        assertThat(arc.getPartIndex(tail.start(), PART_COUNT)).isEqualTo(index + 1);
        assertThat(head.getComplement().contains(tail.start())).isTrue();
    }
}
