package org.zinder.zircon.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.link.ManualScheduler;
import org.zinder.zircon.core.model.NodeId;

class DuplicateBudgetTest {
    private static final int REQUEST_COUNT = 1000;
    private static final NodeId CRASHED_ID = new NodeId(1, 0);

    private final ManualScheduler scheduler = new ManualScheduler();
    private final DuplicateBudget budget = new DuplicateBudget(scheduler);

    @Test
    void everyRequestToACrashedFifthIsDuplicated() {
        assertThat(countDuplicates(5, true)).isEqualTo(REQUEST_COUNT / 5);
    }

    @Test
    void congestionAddsUnderATenthToTheRequests() {
        assertThat(countDuplicates(3, false)).isBetween(1, REQUEST_COUNT / 10);
    }

    @Test
    void duplicatesNearlyStopWithoutAnyAcknowledgement() {
        assertThat(countDuplicates(1, true)).isBetween(DuplicateBudget.BURST, 2 * DuplicateBudget.BURST);
    }

    @Test
    void slowPeerLeavesADuplicateForACrashedOne() {
        countDuplicates(1, false);

        assertThat(budget.tryAcquire(CRASHED_ID, () -> true)).isTrue();
    }

    @Test
    void peerThatFeignsCrashesLeavesADuplicateForACrashedOne() {
        NodeId feigningId = new NodeId(0, 0);
        AtomicBoolean isSilent = new AtomicBoolean(true);
        while (budget.tryAcquire(feigningId, isSilent::get)) {
            scheduler.runFor(Duration.ofSeconds(1));
        }
        isSilent.set(false);

        assertThat(budget.tryAcquire(feigningId, isSilent::get)).isFalse();
        assertThat(budget.tryAcquire(CRASHED_ID, () -> true)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 20})
    void congestionOfSeveralPeersAddsUnderATenthToTheRequests(int peerCount) {
        assertThat(countDuplicates(3, false, peerCount)).isBetween(1, REQUEST_COUNT / 10);
    }

    private int countDuplicates(int missPeriod, boolean peerSilent) {
        return countDuplicates(missPeriod, peerSilent, 1);
    }

    /** Forwards 10 requests a second, of which one in {@code missPeriod} misses its acknowledgement. */
    private int countDuplicates(int missPeriod, boolean peerSilent, int peerCount) {
        int duplicateCount = 0;
        for (int index = 0; index < REQUEST_COUNT; index++) {
            if (index % missPeriod != 0) {
                budget.recordTimelyAcknowledgement();
            } else if (budget.tryAcquire(new NodeId(0, index % peerCount), () -> peerSilent)) {
                duplicateCount++;
            }
            scheduler.runFor(Duration.ofMillis(100));
        }
        return duplicateCount;
    }
}
