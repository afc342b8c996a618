package org.zinder.zircon.core.request;

/** Requests of which the caller needs all but {@code spareCount}, so that as many may be slow without being repeated. */
public final class RequestGroup {
    /** The requests of one flow are sent in order, and flows take turns. */
    final Object flow;

    /** A consumer waits for these few chunks and no parity covers them, so each is repeated as soon as it is due. */
    final boolean latencyCritical;

    private int spareCount;

    public RequestGroup(Object flow, int spareCount) {
        this(flow, spareCount, false);
    }

    public RequestGroup(Object flow, int spareCount, boolean latencyCritical) {
        this.latencyCritical = latencyCritical;
        this.flow = flow;
        this.spareCount = spareCount;
    }

    /** A request has ended without a chunk. */
    public void recordFailure() {
        spareCount--;
    }

    int getSpareCount() {
        return Math.max(0, spareCount);
    }
}
