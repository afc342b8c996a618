package org.zinder.zircon.core.repair;

import java.util.stream.LongStream;
import org.zinder.zircon.core.model.StorageRange;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;

class PullDemandTest {
    private static final long UNLIMITED = StorageRange.UNLIMITED_RADIUS;

    @Test
    void pullRadiusCoversTheBudgetAndChangesOnlyWhenFarFromIt() {
        PullDemand demand = new PullDemand();
        LongStream.rangeClosed(1, 100).forEach(distance -> demand.addCopy(distance, 10));

        assertThat(demand.selectPullRadius(UNLIMITED, 200)).isEqualTo(20);
        assertThat(demand.selectPullRadius(10, 200)).isEqualTo(10);
        assertThat(demand.selectPullRadius(4, 200)).isEqualTo(20);
        assertThat(demand.selectPullRadius(UNLIMITED, 0)).isEqualTo(1);
        assertThat(demand.selectPullRadius(50, 1000)).isEqualTo(UNLIMITED);
    }
}
