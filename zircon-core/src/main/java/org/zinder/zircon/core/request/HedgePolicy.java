package org.zinder.zircon.core.request;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.support.TokenBucket;
import org.zinder.zircon.core.tunnel.Tunnel;

/** Decides which open requests are sent again. */
final class HedgePolicy {
    /** A duplicate must promise to be this much faster than the original, relatively and absolutely. */
    private static final double MIN_SPEEDUP = 1.2;

    private static final long MIN_GAIN_NANOS = Duration.ofMillis(150).toNanos();

    /** While a flow has more to send, a duplicate displaces a useful request, and its original has time. */
    private static final long MIN_BACKLOGGED_GAIN_NANOS = Duration.ofMillis(600).toNanos();

    /** The share of a group's spare requests that may be slow. The rest covers those that turn out to be slow later. */
    private static final double TOLERATED_SPARE_SHARE = 0.6;

    /** Bounds the load that duplicates add when every relay is busy. */
    private static final double DUPLICATES_PER_CHUNK = 0.2;

    private static final int DUPLICATE_BURST = 64;
    private static final int DUPLICATES_PER_SECOND = 10;

    /** An insert or a count is repeated when it is this much slower than expected. */
    private static final long SLACK_NANOS = Duration.ofMillis(700).toNanos();

    private final TokenBucket budget;

    /** Sends a duplicate. */
    interface Sender {
        /** Returns false if no tunnel is expected to answer {@code request} by {@code latestNanos}. */
        boolean trySend(Request request, long latestNanos);
    }

    HedgePolicy(Scheduler scheduler) {
        budget = new TokenBucket(scheduler, DUPLICATE_BURST, DUPLICATES_PER_SECOND);
    }

    void recordChunk() {
        budget.deposit(DUPLICATES_PER_CHUNK);
    }

    void sendDuplicates(Collection<Request> requests, Forecast forecast, Sender sender) {
        Map<RequestGroup, List<Request>> fetchesByGroup = new LinkedHashMap<>();
        Set<RequestGroup> unsentGroups = new HashSet<>();
        for (Request request : requests) {
            if (request.attemptCount == 0) {
                unsentGroups.add(request.group);
            }
            if (request.openAttempts.isEmpty() || request.retryAtNanos > forecast.nowNanos) {
                continue;
            }
            if (request.hasKind(RequestPlan.Kind.FETCH)) {
                fetchesByGroup
                        .computeIfAbsent(request.group, _ -> new ArrayList<>())
                        .add(request);
            } else if (isOverdue(request, forecast.nowNanos)) {
                sender.trySend(request, Long.MAX_VALUE);
            }
        }
        Set<Object> backloggedFlows =
                unsentGroups.stream().map(group -> group.flow).collect(Collectors.toSet());
        fetchesByGroup.forEach((group, fetches) -> {
            // A spare request that has not been sent is worth more than a duplicate.
            double toleratedShare = unsentGroups.contains(group) ? 1 : TOLERATED_SPARE_SHARE;
            hedgeGroup(
                    fetches,
                    (int) Math.round(toleratedShare * group.getSpareCount()),
                    backloggedFlows.contains(group.flow) ? MIN_BACKLOGGED_GAIN_NANOS : MIN_GAIN_NANOS,
                    forecast,
                    sender);
        });
    }

    /** Repeats the slowest fetches for as long as that moves the group's completion forward. */
    private void hedgeGroup(
            List<Request> fetches, int toleratedCount, long minGainNanos, Forecast forecast, Sender sender) {
        fetches.sort(Comparator.comparingLong(HedgePolicy::getExpectedNanos).reversed());

        for (int index = 0; index + toleratedCount < fetches.size(); index++) {
            Request slowest = fetches.get(index);
            long remainingNanos = getExpectedNanos(fetches.get(index + toleratedCount)) - forecast.nowNanos;
            long liveCount = slowest.openAttempts.stream()
                    .filter(attempt -> attempt.table.tunnel.getHealth() == Tunnel.Health.RESPONSIVE)
                    .count();
            // Several slow attempts suggest congestion, which one more would add to.
            long latestNanos =
                    forecast.nowNanos + (long) ((remainingNanos - minGainNanos) / MIN_SPEEDUP / Math.max(1, liveCount));
            boolean affordable = slowest.isUrgent()
                    || (latestNanos > forecast.getDrainedNanos()
                            && (liveCount == 0
                                    || (budget.getTokens() >= 1
                                            && !forecast.mayWaitForDownlink(slowest.openAttempts.getLast()))));
            if (!affordable || !sender.trySend(slowest, latestNanos)) {
                return;
            }
            budget.consume(liveCount > 0 && !slowest.isUrgent() ? 1 : 0);
        }
    }

    private static long getExpectedNanos(Request request) {
        long earliestNanos = Long.MAX_VALUE;
        for (Attempt attempt : request.openAttempts) {
            earliestNanos = Math.min(earliestNanos, attempt.expectedAtNanos);
        }
        return earliestNanos;
    }

    private static boolean isOverdue(Request request, long nowNanos) {
        Attempt latest = request.openAttempts.getLast();
        long expectedNanos = request.hasKind(RequestPlan.Kind.INSERT)
                ? latest.table.insertWindow.getExpectedLatencyNanos()
                : 2 * (latest.readyAtNanos - latest.sentAtNanos);
        return nowNanos - Math.max(latest.sentAtNanos, latest.acknowledgedAtNanos)
                > (expectedNanos + SLACK_NANOS) * request.openAttempts.size() * TimeoutPolicy.getDelayFactor(request);
    }
}
