package org.zinder.zircon.testbed.audit;

import java.util.ArrayList;
import java.util.List;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.message.Query;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.ColorSet;

/** Requests one key from one neighbor several times in turn, and times the answers. */
final class CacheProbe {
    /** The highest limit with which a request bypasses every path cache, and so shows the uncached latency. */
    static final int BYPASS_HOP_LIMIT = 19;

    private static final List<Integer> HOP_LIMITS =
            List.of(1, AuditNetwork.HOP_LIMIT, BYPASS_HOP_LIMIT, AuditNetwork.HOP_LIMIT);
    static final int REQUEST_COUNT = HOP_LIMITS.size();

    private final Scheduler scheduler;
    private final HostTap tap;
    private final Link link;
    private final Operation operation;
    private final ColorSet colors;
    private final List<Long> latenciesNanos = new ArrayList<>();
    private boolean foundWithLowestLimit;

    CacheProbe(Scheduler scheduler, HostTap tap, Link link, ChunkKey key, ColorSet colors) {
        this.scheduler = scheduler;
        this.tap = tap;
        this.link = link;
        this.operation = new Operation.Fetch(key);
        this.colors = colors;
    }

    /** Stands for another reader's earlier fetch through the same neighbor. */
    void fillCache() {
        tap.sendRequest(link, new Query.Route(operation, colors, AuditNetwork.HOP_LIMIT), _ -> {});
    }

    void sendNextRequest() {
        long sentAtNanos = scheduler.getNanoTime();
        tap.sendRequest(link, new Query.Route(operation, colors, HOP_LIMITS.get(latenciesNanos.size())), answer -> {
            foundWithLowestLimit |= latenciesNanos.isEmpty() && answer instanceof FetchResult.Found;
            latenciesNanos.add(scheduler.getNanoTime() - sentAtNanos);
            if (!isComplete()) {
                sendNextRequest();
            }
        });
    }

    boolean isComplete() {
        return latenciesNanos.size() == REQUEST_COUNT;
    }

    double[] listHopLimitFeatures() {
        return new double[] {foundWithLowestLimit ? 1 : 0, latenciesNanos.getFirst() - link.getRoundTripNanos()};
    }

    /** The first full request alone, and compared with the bypassing one and with its repetition. */
    double[] listTimingFeatures() {
        double first = latenciesNanos.get(1);
        double overBypass = first - latenciesNanos.get(2);
        double overRepetition = first - latenciesNanos.get(3);
        return new double[] {
            first - link.getRoundTripNanos(), overBypass, Math.abs(overBypass), overRepetition, Math.abs(overRepetition)
        };
    }
}
