package org.zinder.zircon.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ChurnModelTest {
    private static final int SAMPLE_COUNT = 20_000;

    /** A start with fresh Weibull sessions would lose 37% of the nodes in the first hour. */
    @ParameterizedTest
    @EnumSource(names = {"RETURNING", "PERMANENT"})
    void fifteenPercentLeaveInTheFirstHour(ChurnModel model) {
        SplittableRandom random = new SplittableRandom(1);
        int departureCount = 0;
        for (int index = 0; index < SAMPLE_COUNT; index++) {
            for (double seconds = model.drawCurrentSession(random).remainingSeconds();
                    seconds < 3600;
                    seconds += model.drawSessionSeconds(random)) {
                departureCount++;
            }
        }

        assertThat((double) departureCount / SAMPLE_COUNT).isBetween(0.14, 0.16);
    }
}
