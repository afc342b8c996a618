package org.zinder.zircon.node.transport;

import java.util.function.LongSupplier;
import org.zinder.zircon.core.support.TokenBucket;

/**
 * Decides how much parity one link sends. Parity saves a round trip and costs bandwidth, so it shortens a short transfer
 * and lengthens one that fills the receiver's downlink. So a link to a slow peer has a budget. The simulator applies the
 * same policy.
 */
public final class ParityPolicy {
    /** Half a chunk. Used while the uplink has room, which includes the last chunks of a file. */
    public static final int SHORT_GROUP_SIZE = 13;

    /** A whole chunk. Used under a backlog, when each parity datagram delays data. */
    private static final int LONG_GROUP_SIZE = 30;

    private static final int MAX_SHORT_GROUP_BACKLOG_BYTES = 80_000;

    /** The parity of 90 chunks, which is more than one link carries of a 7 MB document. */
    static final int BURST_BYTES = 256 << 10;

    /** The parity of about one chunk a second. */
    static final int BYTES_PER_SECOND = 3_000;

    private final TokenBucket budget;
    private boolean isLimited;

    public ParityPolicy(LongSupplier nanoClock) {
        this.budget = new TokenBucket(nanoClock, BURST_BYTES, BYTES_PER_SECOND);
    }

    /** The datagrams per parity datagram while {@code backlogBytes} wait for the node's uplink. */
    public static int getGroupSize(long backlogBytes) {
        return backlogBytes > MAX_SHORT_GROUP_BACKLOG_BYTES ? LONG_GROUP_SIZE : SHORT_GROUP_SIZE;
    }

    public void setLimited(boolean newIsLimited) {
        isLimited = newIsLimited;
    }

    public boolean hasBudget() {
        return !isLimited || budget.getTokens() > 0;
    }

    public void recordParity(int sizeBytes) {
        if (isLimited) {
            budget.consume(sizeBytes);
        }
    }
}
