package org.zinder.zircon.testbed.bench;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TransferPacerTest {
    @Test
    void transfersStartInConsecutiveSlotsAndIdleTimeEarnsNoBurst() {
        TransferPacer pacer = new TransferPacer(1000, 0);
        assertThat(pacer.reserveSlot(5000, 0)).isBetween(ZERO, ofSeconds(5));
        assertThat(pacer.reserveSlot(1000, 0)).isBetween(ofSeconds(5), ofSeconds(6));
        long laterNanos = ofSeconds(100).toNanos();
        assertThat(pacer.reserveSlot(1000, laterNanos)).isBetween(ZERO, ofSeconds(1));
        assertThat(pacer.reserveSlot(1000, laterNanos)).isBetween(ofSeconds(1), ofSeconds(2));
    }

    @Test
    void largeTransferStartsEarlyInItsSlot() {
        assertThat(new TransferPacer(1000, 0).reserveSlot(300_000_000, 0)).isBetween(ZERO, ofSeconds(20));
    }

    @Test
    void unlimitedRateAddsNoDelay() {
        assertThat(new TransferPacer(Bench.UNLIMITED_RATE, 0).reserveSlot(300_000_000, 0))
                .isZero();
    }
}
