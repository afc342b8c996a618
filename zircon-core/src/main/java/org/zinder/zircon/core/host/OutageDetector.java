package org.zinder.zircon.core.host;

/**
 * Distinguishes a partition or a mass crash from the crash of one peer. The monitored links are a sample of all links:
 * when several are overdue at once, a transport probes the others without waiting for their long interval.
 */
public final class OutageDetector {
    private static final int MIN_OVERDUE_LINK_COUNT = 2;

    /** Long enough for a keepalive on each link that was last heard just before the outage. */
    private static final long HOLD_NANOS =
            Link.KEEPALIVE_INTERVAL.plusSeconds(1).toNanos();

    private int overdueLinkCount;
    private long holdEndNanos;

    public OutageDetector(long nowNanos) {
        holdEndNanos = nowNanos;
    }

    public void setOverdueLinkCount(int count, long nowNanos) {
        if (overdueLinkCount >= MIN_OVERDUE_LINK_COUNT) {
            holdEndNanos = nowNanos + HOLD_NANOS;
        }
        overdueLinkCount = count;
    }

    public boolean isOutageSuspected(long nowNanos) {
        return overdueLinkCount >= MIN_OVERDUE_LINK_COUNT || nowNanos - holdEndNanos < 0;
    }
}
