package org.zinder.zircon.core.link;

import java.time.Duration;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.support.Alarm;

/**
 * Spaces out one kind of maintenance while the host is overloaded. It never stops the work, so a host that is always
 * overloaded still completes its links.
 */
public final class OverloadThrottle {
    private static final Duration RECHECK_INTERVAL = Duration.ofSeconds(2);

    private final Host host;
    private long permittedAtNanos;
    private boolean permitted;

    public OverloadThrottle(Host host) {
        this.host = host;
    }

    /**
     * Returns false, and sets {@code retryAlarm}, if the host is overloaded and the last permit is more recent than
     * {@code minInterval}.
     */
    public boolean tryAcquire(Duration minInterval, Alarm retryAlarm) {
        long nowNanos = host.scheduler().getNanoTime();
        if (permitted && host.transport().isOverloaded() && nowNanos - permittedAtNanos < minInterval.toNanos()) {
            retryAlarm.runWithin(Alarm.addJitter(RECHECK_INTERVAL, host.random()));
            return false;
        }
        permitted = true;
        permittedAtNanos = nowNanos;
        return true;
    }
}
