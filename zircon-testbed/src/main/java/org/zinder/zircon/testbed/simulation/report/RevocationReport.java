package org.zinder.zircon.testbed.simulation.report;

/**
 * How long after its announcement a bulletin took effect. Each value is the end of the last second with the old state.
 *
 * @param spreadSeconds until every node that has run since the announcement had the bulletin
 * @param linkSeconds until the revoked node had no ring, routing or guard link
 * @param insertSeconds until no insert with the replaced stamp key left a copy on any disk
 * @param storedInsertCount the inserts with that key that left a copy, those before the announcement included
 */
public record RevocationReport(
        long spreadSeconds, long linkSeconds, long insertSeconds, int insertCount, int storedInsertCount) {
    private static final int MAX_SECONDS = 60;

    boolean hasViolation() {
        return Math.max(linkSeconds, insertSeconds) > MAX_SECONDS;
    }
}
