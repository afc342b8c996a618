package org.zinder.zircon.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteCoverageTest {
    private final ByteCoverage coverage = new ByteCoverage();

    @Test
    void overlappingRangesCountEachByteOnce() {
        var random = new Random(1);
        var expected = new BitSet();
        for (int index = 0; index < 1000; index++) {
            int offset = random.nextInt(10_000);
            int lengthBytes = random.nextInt(50);
            coverage.addRange(offset, lengthBytes);
            expected.set(offset, offset + lengthBytes);
            assertThat(coverage.getByteCount()).isEqualTo(expected.cardinality());
        }
    }

    @Test
    void fullTableIgnoresIsolatedRangesButStillMerges() {
        for (long index = 0; index < 2 * ByteCoverage.MAX_RANGE_COUNT; index++) {
            coverage.addRange(2 * index, 1);
        }
        assertThat(coverage.getByteCount()).isEqualTo(ByteCoverage.MAX_RANGE_COUNT);
        coverage.addRange(0, 100_000);
        assertThat(coverage.getByteCount()).isEqualTo(100_000);
    }
}
