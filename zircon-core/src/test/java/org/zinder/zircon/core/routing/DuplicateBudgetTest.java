package org.zinder.zircon.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinder.zircon.core.link.ManualScheduler;

class DuplicateBudgetTest {
    private static final int REQUEST_COUNT = 1000;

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
    @ExpectedToFail(
            value = "all peers share one budget, which the late acknowledgements of one exhaust",
            withExceptions = AssertionError.class)
    void slowPeerLeavesADuplicateForACrashedOne() {
        countDuplicates(1, false);

        assertThat(budget.tryAcquire(() -> true)).isTrue();
    }

    /** Forwards 10 requests a second, of which one in {@code missPeriod} misses its acknowledgement. */
    private int countDuplicates(int missPeriod, boolean peerSilent) {
        int duplicateCount = 0;
        for (int index = 0; index < REQUEST_COUNT; index++) {
            if (index % missPeriod != 0) {
                budget.recordTimelyAcknowledgement();
            } else if (budget.tryAcquire(() -> peerSilent)) {
                duplicateCount++;
            }
            scheduler.runFor(Duration.ofMillis(100));
        }
        return duplicateCount;
    }
}
