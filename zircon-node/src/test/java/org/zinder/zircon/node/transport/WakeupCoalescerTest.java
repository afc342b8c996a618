package org.zinder.zircon.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import org.junit.jupiter.api.Test;

class WakeupCoalescerTest {
    private static final int READY_COUNT = 1;

    private long nowNanos;
    private final WakeupCoalescer coalescer = new WakeupCoalescer(() -> nowNanos, nanos -> nowNanos += nanos);

    @Test
    void sleepsOnceForEachRequestAndOnlyAfterThePendingTasks() throws Exception {
        coalescer.setDelayRequested(true);
        assertThat(calculateStrategy(true)).isEqualTo(READY_COUNT);
        assertThat(nowNanos).isZero();

        assertThat(calculateStrategy(false)).isEqualTo(READY_COUNT);
        assertThat(calculateStrategy(false)).isEqualTo(SelectStrategy.SELECT);
        assertThat(nowNanos).isEqualTo(WakeupCoalescer.DELAY.toNanos());
    }

    @Test
    void doesNotSleepDuringPacketTrain() throws Exception {
        coalescer.suspend();
        coalescer.setDelayRequested(true);
        assertThat(calculateStrategy(false)).isEqualTo(SelectStrategy.SELECT);
        assertThat(nowNanos).isZero();

        nowNanos = WakeupCoalescer.SUSPENSION.toNanos();
        coalescer.setDelayRequested(true);
        assertThat(calculateStrategy(false)).isEqualTo(READY_COUNT);
    }

    private int calculateStrategy(boolean hasTasks) throws Exception {
        return coalescer.calculateStrategy(() -> READY_COUNT, hasTasks);
    }
}
