package org.zinder.zircon.core.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.SignedChunk;
import org.zinder.zircon.core.request.PendingKey;
import org.zinder.zircon.core.request.RequestGroup;
import org.zinder.zircon.core.request.RequestPlan;
import org.zinder.zircon.core.request.RequestScheduler;

/**
 * A fetch whose not-found answer needs two more, over paths of disjoint colors. No node is on both, so one liar cannot
 * hide a chunk ({@code no-false-not-found}).
 */
final class ConfirmedFetch implements Cancellable {
    /** The confirmations start this many tunnel round trips before a deadline, even without a first answer. */
    private static final int CONFIRMATION_ROUND_TRIP_COUNT = 5;

    private static final Duration MIN_CONFIRMATION_DELAY = Duration.ofSeconds(1);

    private final Session session;
    private final PendingKey key;
    private final RequestGroup group;
    private final long deadlineNanos;
    private final Consumer<FetchResult> callback;
    private final List<Cancellable> requests = new ArrayList<>(1);
    private Cancellable confirmationTimer = () -> {};
    private int openCount;
    private boolean startedEarly;
    private boolean denied;
    private boolean denialConfirmed;

    ConfirmedFetch(
            Session session, PendingKey key, RequestGroup group, long deadlineNanos, Consumer<FetchResult> callback) {
        this.session = session;
        this.key = key;
        this.group = group;
        this.deadlineNanos = deadlineNanos;
        this.callback = callback;
    }

    Cancellable start() {
        if (key.findKey() instanceof ChunkKey known && SignedChunk.isSeriesKey(known)) {
            startSeriesRequests();
        } else {
            openCount++;
            startRequest(RequestPlan.Path.ANY_EXIT, ColorSet.ALL, group, this::onFirstResult);
            if (deadlineNanos != RequestScheduler.NO_DEADLINE) {
                scheduleEarlyConfirmations();
            }
        }
        return this;
    }

    @Override
    public void cancel() {
        confirmationTimer.cancel();
        requests.forEach(Cancellable::cancel);
    }

    private void startRequest(
            RequestPlan.Path path, ColorSet colors, RequestGroup requestGroup, Consumer<FetchResult> consumer) {
        RequestPlan plan = new RequestPlan(
                RequestPlan.Kind.FETCH, key, Operation.Fetch::new, path, colors, ConfirmedFetch::isFinal);
        requests.add(session.submitRequest(
                plan, requestGroup, deadlineNanos, (answer, _) -> consumer.accept((FetchResult) answer)));
    }

    /** A new reader may not know her color yet. The request in that color finds no exit, and is never sent. */
    private void startSeriesRequests() {
        SeriesQuorum quorum = new SeriesQuorum(Color.COUNT - 1);
        for (Color color : Color.ALL) {
            startWithinColors(ColorSet.of(color), answer -> {
                if (session.getRoutableColors().contains(color)
                        && quorum.addAnswer(answer) instanceof FetchResult result) {
                    finish(result);
                }
            });
        }
    }

    private void startWithinColors(ColorSet colors, Consumer<FetchResult> consumer) {
        startRequest(RequestPlan.Path.WITHIN_COLORS, colors, new RequestGroup(session, 0), consumer);
    }

    /** The exit is not trusted to have verified the chunk ({@code verified-bytes}). */
    private static boolean isFinal(ChunkKey key, Answer answer) {
        return answer instanceof FetchResult.NotFound
                || (answer instanceof FetchResult.Found(Chunk chunk) && chunk.matchesKey(key));
    }

    private void scheduleEarlyConfirmations() {
        Scheduler scheduler = session.getScheduler();
        long delayNanos = deadlineNanos
                - CONFIRMATION_ROUND_TRIP_COUNT * session.getMeanRoundTripNanos()
                - scheduler.getNanoTime();
        confirmationTimer = scheduler.schedule(
                Math.max(MIN_CONFIRMATION_DELAY.toNanos(), delayNanos), this::startEarlyConfirmations);
    }

    private void startEarlyConfirmations() {
        startedEarly = !session.isClosed() && session.getConfirmationBudget().tryAcquire();
        if (startedEarly) {
            startConfirmations();
        }
    }

    /** Starts a pair of requests that together cover all routable colors and share none. */
    private void startConfirmations() {
        Color color = session.drawExitColor();
        List<FetchResult> results = new ArrayList<>(2);
        for (ColorSet colors :
                List.of(ColorSet.of(color), session.getRoutableColors().without(color))) {
            openCount++;
            startWithinColors(colors, result -> {
                results.add(result);
                denialConfirmed |= Collections.frequency(results, FetchResult.NOT_FOUND) == 2;
                addResult(result);
            });
        }
    }

    /** A denial starts a pair even if one is open, since a later duplicate of a slow request would miss the deadline. */
    private void onFirstResult(FetchResult result) {
        if (result instanceof FetchResult.NotFound) {
            denied = true;
            if (startedEarly) {
                session.getConfirmationBudget().refund();
            }
            confirmationTimer.cancel();
            startConfirmations();
        }
        addResult(result);
    }

    private void addResult(FetchResult result) {
        openCount--;
        if (result instanceof FetchResult.Found) {
            finish(result);
        } else if (denied && denialConfirmed) {
            finish(FetchResult.NOT_FOUND);
        } else if (openCount == 0) {
            finish(FetchResult.RETRY_LATER);
        }
    }

    private void finish(FetchResult result) {
        cancel();
        callback.accept(result);
    }
}
