package org.zinder.zircon.core.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandshakeLimiterTest {
    @ParameterizedTest
    @CsvSource({"0, 500, 1000", "100, 20, 1000", "100, 30, 17", "100, 500, 2"})
    void lagLimitsTheAdmissionsOfTenSecondsExceptAtStartUp(int uptimeSeconds, int lagMillis, int expectedCount) {
        HandshakeLimiter limiter = new HandshakeLimiter(0);
        int admittedCount = 0;

        for (int millis = 0; millis < 10_000; millis += 10) {
            long nowNanos = SECONDS.toNanos(uptimeSeconds) + MILLISECONDS.toNanos(millis);
            admittedCount += limiter.tryAdmit(nowNanos, MILLISECONDS.toNanos(lagMillis)) ? 1 : 0;
        }

        assertThat(admittedCount).isEqualTo(expectedCount);
    }
}
