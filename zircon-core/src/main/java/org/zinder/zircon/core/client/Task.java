package org.zinder.zircon.core.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.support.Alarm;

/**
 * One operation, from its first attempt to its answer. It is sent again through another tunnel when an attempt fails or
 * is slow, while earlier attempts stay open. Later attempts leave out one color each, which avoids any single bad node.
 */
final class Task implements Cancellable {
    private static final int MAX_ATTEMPTS = 10;

    /** Greedy routing takes less than this for nine of ten fetches, beside the tunnel's round trip. */
    private static final long INTERACTIVE_HEDGE_NANOS = 550_000_000;

    /** A bulk request is hedged when it is this much slower than the tunnel's latest answers. */
    private static final long BULK_HEDGE_SLACK_NANOS = 700_000_000;

    private static final long POSTPONED_CHECK_NANOS = 250_000_000;
    private static final long FIRST_RETRY_DELAY_NANOS = 25_000_000;
    private static final int MAX_RETRY_DOUBLINGS = 5;

    /** An insert costs k uploads and is slow only under overload, so all its delays and timeouts are this much longer. */
    private static final int INSERT_DELAY_FACTOR = 4;

    /** A bulk task fails this long after its first attempt. */
    private static final long BULK_TIMEOUT_NANOS = 30_000_000_000L;

    private final Session session;
    private final Scheduler scheduler;
    private final Plan plan;
    private final BiConsumer<Answer, ColorSet> callback;
    private final int firstOmittedIndex;
    private final Alarm alarm;
    private final List<Attempt> attempts = new ArrayList<>(1);
    private final List<Attempt> openAttempts = new ArrayList<>(1);
    private long deadlineNanos;
    private long retryAtNanos = Long.MAX_VALUE;
    private boolean queued;
    private boolean finished;

    /** Which nodes may take part in a task. */
    enum Path {
        /** Any exit, and greedy hops of the plan's colors. */
        ANY_EXIT,
        /** The exit and the greedy hops have the plan's colors. */
        WITHIN_COLORS,
        /** The greedy hops have the color of the exit, which leaves two colors for a confirmation. */
        EXIT_COLOR_ONLY
    }

    /**
     * What to send and where.
     *
     * @param deadlineNanos the time at which an interactive task fails, or {@link Long#MAX_VALUE} for a bulk task
     * @param isFinal whether an answer ends the task; any other causes a retry
     */
    record Plan(
            Operation.OnChunk operation, Path path, ColorSet colors, long deadlineNanos, Predicate<Answer> isFinal) {}

    /** {@code callback} receives the answer, and the colors that its request was routed through. */
    Task(Session session, Host host, Plan plan, BiConsumer<Answer, ColorSet> callback) {
        this.session = session;
        this.scheduler = host.scheduler();
        this.plan = plan;
        this.callback = callback;
        this.deadlineNanos = plan.deadlineNanos();
        this.firstOmittedIndex = host.random().nextInt(Color.COUNT);
        this.alarm = new Alarm(scheduler, this::checkTimers);
    }

    Operation.OnChunk getOperation() {
        return plan.operation();
    }

    boolean isBulk() {
        return plan.deadlineNanos() == Long.MAX_VALUE;
    }

    boolean isConfirmation() {
        return plan.path() == Path.WITHIN_COLORS;
    }

    boolean isFinished() {
        return finished;
    }

    int getAttemptCount() {
        return attempts.size();
    }

    boolean permitsExit(Color color) {
        return plan.path() == Path.ANY_EXIT || plan.colors().contains(color);
    }

    boolean hasTried(Tunnel tunnel) {
        return containsTunnel(attempts, tunnel);
    }

    boolean isOpenIn(Tunnel tunnel) {
        return containsTunnel(openAttempts, tunnel);
    }

    /** The tunnel of this task's only attempt, if that is an open bulk fetch that any other tunnel may repeat. */
    @Nullable
    Tunnel findStealableTunnel() {
        return attempts.size() == 1
                        && !openAttempts.isEmpty()
                        && plan.path() == Path.ANY_EXIT
                        && attempts.getFirst().isBulkFetch()
                ? attempts.getFirst().tunnel
                : null;
    }

    /** The window that this task occupies in {@code tunnel}. Counting replicas transfers no chunk and needs none. */
    @Nullable
    Window getWindow(Tunnel tunnel) {
        return switch (plan.operation()) {
            case Operation.Insert _ -> tunnel.insertWindow;
            case Operation.Fetch _ -> isBulk() ? tunnel.fetchWindow : null;
            case Operation.CountReplicas _ -> null;
        };
    }

    void start() {
        enqueue();
        if (!isBulk()) {
            alarm.runWithin(deadlineNanos - scheduler.getNanoTime());
        }
    }

    void sendThrough(Tunnel tunnel) {
        queued = false;
        deadlineNanos = Math.min(deadlineNanos, scheduler.getNanoTime() + BULK_TIMEOUT_NANOS * getDelayFactor());
        // A new reader may have planned the task before she knew her color.
        ColorSet colors = new ColorSet(
                selectColors(tunnel).bits() & session.getRoutableColors().bits());
        Attempt attempt = tunnel.submit(this, colors, getWindow(tunnel));
        attempts.add(attempt);
        openAttempts.add(attempt);
        scheduleTimers();
    }

    void onAnswer(Attempt attempt, Answer answer) {
        openAttempts.remove(attempt);
        if (plan.isFinal().test(answer)) {
            finish(answer, attempt.allowedColors);
            session.onAnswered(attempt);
        } else if (attempts.size() < MAX_ATTEMPTS) {
            // A broken tunnel says nothing about the key's neighborhood, so that retry is immediate.
            retryAtNanos = scheduler.getNanoTime()
                    + (attempt.received
                            ? (FIRST_RETRY_DELAY_NANOS << Math.min(attempts.size(), MAX_RETRY_DOUBLINGS))
                                    * getDelayFactor()
                            : 0);
            scheduleTimers();
        } else if (openAttempts.isEmpty()) {
            fail();
        }
    }

    void onTunnelSilent(Attempt attempt, Tunnel.Health health) {
        if (!finished && attempt == attempts.getLast() && (health == Tunnel.Health.STALLED || !isBulk())) {
            enqueue();
        }
    }

    void fail() {
        finish(FetchResult.RETRY_LATER, plan.colors());
    }

    @Override
    public void cancel() {
        finished = true;
        alarm.cancel();
        openAttempts.forEach(attempt -> attempt.tunnel.abandon(attempt));
        openAttempts.clear();
        session.onTaskFinished(this);
    }

    private static boolean containsTunnel(List<Attempt> searched, Tunnel tunnel) {
        for (Attempt attempt : searched) {
            if (attempt.tunnel == tunnel) {
                return true;
            }
        }
        return false;
    }

    private int getDelayFactor() {
        return plan.operation() instanceof Operation.Insert ? INSERT_DELAY_FACTOR : 1;
    }

    private ColorSet selectColors(Tunnel tunnel) {
        if (plan.path() == Path.EXIT_COLOR_ONLY) {
            return ColorSet.of(tunnel.getExitColor());
        }
        int routedCount = attempts.isEmpty()
                ? 0
                : (int) attempts.stream().filter(attempt -> attempt.received).count();
        if (routedCount == 0 || plan.colors().size() == 1) {
            return plan.colors();
        }
        List<Color> colors = plan.colors().toList();
        return plan.colors().without(colors.get((firstOmittedIndex + routedCount) % colors.size()));
    }

    private void enqueue() {
        retryAtNanos = Long.MAX_VALUE;
        if (!queued && attempts.size() < MAX_ATTEMPTS) {
            queued = true;
            session.enqueue(this);
        }
    }

    private void checkTimers() {
        long nowNanos = scheduler.getNanoTime();
        if (nowNanos >= deadlineNanos) {
            fail();
            return;
        }
        if (nowNanos >= getNextAttemptNanos()) {
            enqueue();
        }
        scheduleTimers();
    }

    private void scheduleTimers() {
        long delayNanos = Math.min(deadlineNanos, getNextAttemptNanos()) - scheduler.getNanoTime();
        // A hedge that the downlink postpones is due as soon as the downlink has drained.
        boolean postponed =
                !attempts.isEmpty() && attempts.getLast().tunnel.downlink.estimateDrainNanos() > 0;
        alarm.runWithin(postponed ? Math.min(delayNanos, POSTPONED_CHECK_NANOS) : delayNanos);
    }

    private long getNextAttemptNanos() {
        if (queued || attempts.isEmpty() || attempts.size() >= MAX_ATTEMPTS) {
            return Long.MAX_VALUE;
        }
        if (retryAtNanos != Long.MAX_VALUE) {
            return retryAtNanos;
        }
        Attempt latest = attempts.getLast();
        Tunnel tunnel = latest.tunnel;
        long lagAllowanceNanos = tunnel.getLagAllowanceNanos();
        if (!isBulk()) {
            // A long round trip to the exit suggests slow links, on which greedy routing takes longer too.
            long roundTripNanos = tunnel.getRoundTripNanos();
            long delayNanos = roundTripNanos + Math.max(INTERACTIVE_HEDGE_NANOS, roundTripNanos * 3 / 2);
            // The lag counts for the tunnel and again for greedy routing. Several slow answers suggest congestion.
            long awaitedCount =
                    openAttempts.stream().filter(attempt -> attempt.received).count();
            return latest.sentAtNanos + (delayNanos + 2 * lagAllowanceNanos) * Math.max(1, awaitedCount);
        }
        Window window = latest.window == null ? tunnel.fetchWindow : latest.window;
        long expectedNanos = Math.max(tunnel.getTargetLatencyNanos(window), window.getRecentLatencyNanos() * 5 / 4);
        long drainNanos = tunnel.downlink.estimateDrainNanos();
        if (drainNanos > 0) {
            // Tunnels share the downlink unevenly, so a request may wait for twice the mean. The latest answers show
            // the queue that it joined, which may have been longer than the current one.
            expectedNanos = Math.max(expectedNanos, 2 * Math.max(drainNanos, window.getRecentLatencyNanos()));
        }
        long delayNanos = (expectedNanos + BULK_HEDGE_SLACK_NANOS) * attempts.size() * getDelayFactor();
        return latest.sentAtNanos + lagAllowanceNanos + delayNanos;
    }

    private void finish(Answer answer, ColorSet colors) {
        if (!finished) {
            cancel();
            callback.accept(answer, colors);
        }
    }
}
