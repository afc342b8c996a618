package org.zinder.zircon.node.transport;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.zinder.zircon.core.host.Link;

/** Decides from one link's traffic when to probe it and when its peer counts as gone. It reads no clock. */
final class Liveness {
    /** While an answer is overdue, further probes replace QUIC's exponentially backed-off ones. */
    private static final long REPROBE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The acceptor waits this much longer, so that the keepalives of both ends do not cross. */
    private static final Duration ACCEPTOR_DELAY = Duration.ofSeconds(1);

    private final long idleNanos;
    private long receiveNanos;
    private long deadlineNanos;
    private long reprobeNanos;
    private long keepaliveNanos;
    private boolean isAwaitingAnswer;

    Liveness(long nowNanos, boolean isDialer) {
        idleNanos = Link.KEEPALIVE_INTERVAL
                .plus(isDialer ? Duration.ZERO : ACCEPTOR_DELAY)
                .toNanos();
        keepaliveNanos = nowNanos - Link.SILENCE_TIMEOUT.toNanos();
        receiveNanos = nowNanos;
    }

    void recordReceive(long nowNanos) {
        receiveNanos = nowNanos;
        isAwaitingAnswer = false;
    }

    void recordSend(long nowNanos) {
        if (!isAwaitingAnswer) {
            expectAnswer(nowNanos, Link.SILENCE_TIMEOUT);
        }
    }

    /** Records a keepalive in either direction, and returns whether it repeats one that went unanswered. */
    boolean recordKeepalive(long nowNanos) {
        boolean isRepeated = nowNanos - keepaliveNanos < Link.SILENCE_TIMEOUT.toNanos();
        keepaliveNanos = nowNanos;
        return isRepeated;
    }

    /** Replaces any earlier deadline. */
    void expectAnswer(long nowNanos, Duration timeout) {
        isAwaitingAnswer = true;
        deadlineNanos = nowNanos + timeout.toNanos();
        reprobeNanos = nowNanos + REPROBE_NANOS;
    }

    boolean isExpired(long nowNanos) {
        return isAwaitingAnswer && nowNanos - deadlineNanos >= 0;
    }

    boolean needsProbe(long nowNanos) {
        return isAwaitingAnswer ? nowNanos - reprobeNanos >= 0 : nowNanos - receiveNanos >= idleNanos;
    }
}
