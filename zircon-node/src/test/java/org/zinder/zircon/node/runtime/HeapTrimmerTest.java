package org.zinder.zircon.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapTrimmerTest {
    private long committedBytes;
    private int collectionCount;

    @Test
    void collectsOnceForEachGrowthEvenIfNothingIsFreed() {
        HeapTrimmer trimmer = new HeapTrimmer(() -> committedBytes, () -> collectionCount++);
        committedBytes = HeapTrimmer.MAX_GROWTH_BYTES;
        trimmer.run();
        assertThat(collectionCount).isZero();

        committedBytes++;
        trimmer.run();
        trimmer.run();
        assertThat(collectionCount).isOne();
    }

    @Test
    void collectsSlowGrowthOncePerInterval() {
        HeapTrimmer trimmer = new HeapTrimmer(() -> committedBytes, () -> collectionCount++);
        for (int check = 0; check < 2 * HeapTrimmer.MAX_CHECKS_BETWEEN_COLLECTIONS; check++) {
            committedBytes++;
            trimmer.run();
        }
        assertThat(collectionCount).isEqualTo(2);
    }
}
