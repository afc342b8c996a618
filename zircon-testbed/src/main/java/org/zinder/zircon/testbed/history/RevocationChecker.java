package org.zinder.zircon.testbed.history;

import java.util.stream.Stream;
import org.zinder.zircon.testbed.history.Event.Request;
import org.zinder.zircon.testbed.history.Event.Revocation;

/** Checks that a revoked node gets nothing from the network, and that a replaced stamp key saves nothing. */
final class RevocationChecker {
    static final long PROPAGATION_MICROS = 60_000_000;

    private RevocationChecker() {}

    static Stream<String> findViolations(Timeline timeline) {
        return timeline.selectEvents(Revocation.class)
                .flatMap(revocation -> timeline.selectEvents(Request.class)
                        .filter(request -> request.isSuccessful() && isForbidden(request, revocation)))
                .map(Request::toString);
    }

    /** Whether the nodes' stamp key was a replaced one at some time of the interval. */
    static boolean overlapsRevocation(Timeline timeline, long startMicros, long endMicros) {
        return timeline.selectEvents(Revocation.class)
                .anyMatch(revocation -> revocation.startMicros() <= endMicros && startMicros <= revocation.endMicros());
    }

    private static boolean isForbidden(Request request, Revocation revocation) {
        return request.startMicros() > revocation.announcedMicros() + PROPAGATION_MICROS
                && (request.node() == revocation.node()
                        || (request.operation().isWrite() && request.endMicros() < revocation.endMicros()));
    }
}
