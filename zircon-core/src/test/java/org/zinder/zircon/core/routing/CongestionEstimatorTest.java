package org.zinder.zircon.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.link.ManualScheduler;
import org.zinder.zircon.core.model.NodeId;

class CongestionEstimatorTest {
    private static final long DELAYED_NANOS = CongestionEstimator.MAX_EXCESS_DELAY.toNanos() + 1;

    private final ManualScheduler scheduler = new ManualScheduler();
    private final CongestionEstimator estimator = new CongestionEstimator(scheduler);
    private int peerCount;

    @Test
    void occasionalDelaysDoNotSlowFetches() {
        for (int index = 0; index < 500; index++) {
            recordSamples(1, index % 10 == 0 ? DELAYED_NANOS : 0);

            assertThat(estimator.getFetchIntervalNanos()).isZero();
        }
    }

    @Test
    void onePauseDoesNotSlowFetches() {
        scheduler.runFor(Duration.ofSeconds(1));
        for (int count = 0; count < 64; count++) {
            estimator.recordAcknowledgement(createPeerId(), DELAYED_NANOS);
        }

        assertThat(estimator.getFetchIntervalNanos()).isZero();
    }

    @Test
    void lastingDelaysSlowFetchesUntilAcknowledgementsAreTimelyAgain() {
        recordSamples(10, DELAYED_NANOS);
        assertThat(estimator.getFetchIntervalNanos()).isEqualTo(CongestionEstimator.MAX_FETCH_INTERVAL.toNanos());

        recordSamples(15, 0);
        assertThat(estimator.getFetchIntervalNanos()).isZero();
    }

    @Test
    void estimateExpiresWithoutSamples() {
        recordSamples(100, DELAYED_NANOS);

        scheduler.runFor(Duration.ofMinutes(1));

        assertThat(estimator.getFetchIntervalNanos()).isZero();
    }

    @Test
    void oneMemberCannotSlowFetches() {
        NodeId peer = createPeerId();
        for (int count = 0; count < 10_000; count++) {
            scheduler.runFor(CongestionEstimator.MIN_SAMPLE_INTERVAL);
            estimator.recordAcknowledgement(peer, DELAYED_NANOS);

            assertThat(estimator.getFetchIntervalNanos()).isZero();
        }
    }

    private NodeId createPeerId() {
        return new NodeId(peerCount++, 0);
    }

    private void recordSamples(int sampleCount, long excessDelayNanos) {
        for (int count = 0; count < sampleCount; count++) {
            scheduler.runFor(CongestionEstimator.MIN_SAMPLE_INTERVAL);
            estimator.recordAcknowledgement(createPeerId(), excessDelayNanos);
        }
    }
}
