package org.zinder.zircon.core.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.host.Transport;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.ring.ContactSampler;
import org.zinder.zircon.core.support.Alarm;
import org.zinder.zircon.core.tunnel.Channel;

/**
 * The requests in flight on one of this node's tunnels, and its health. A crashed relay is silent for seconds before
 * its neighbor reports the break, so the tunnel also watches for silence whenever the exit owes it a frame.
 */
final class Tunnel implements Channel.Listener {
    private static final long SILENCE_SLACK_NANOS = 100_000_000;
    private static final long BROKEN_SILENCE_NANOS = 4_000_000_000L;

    /** A round trip waits for a processor about this often. */
    private static final int LAGS_PER_ROUND_TRIP = 8;

    /** The time for greedy routing, loss recovery and a queue that keeps the slowest link busy. */
    private static final long FETCH_TARGET_NANOS = 900_000_000;

    /** An insert also waits for the slowest of k replicas, which takes over a second on links with burst loss. */
    private static final long INSERT_TARGET_NANOS = 2_500_000_000L;

    private static final double INITIAL_INSERT_WINDOW = 6;

    final Downlink downlink;
    final Window fetchWindow;
    final Window insertWindow = new Window(INITIAL_INSERT_WINDOW);

    /** The file session that used this tunnel first. */
    @Nullable
    Session owner;

    private final Scheduler scheduler;
    private final Transport transport;
    private final Channel channel;
    private final Listener listener;
    private final Alarm watchdog;
    private final Map<Integer, Attempt> attempts = new LinkedHashMap<>(4);
    private int nextRequestId;
    private long roundTripNanos;
    private int probeId = -1;
    private long probedAtNanos;
    private long silentSinceNanos;
    private boolean receiptOwed;
    private Health health = Health.RESPONSIVE;

    /** How long the exit has been silent. */
    enum Health {
        RESPONSIVE,
        /** One round trip late. One lost packet explains that, so only interactive requests are sent again. */
        LATE,
        /** Two round trips late. All requests are sent again, and a replacement is built. */
        STALLED,
        CLOSED
    }

    /** Receives the events of a tunnel. */
    interface Listener {
        void onHealthChanged(Tunnel tunnel);

        /** A window has more room. */
        void onCapacityFreed();
    }

    Tunnel(Host host, Channel channel, Downlink downlink, double initialFetchWindow, Listener listener) {
        this.downlink = downlink;
        this.scheduler = host.scheduler();
        this.transport = host.transport();
        this.channel = channel;
        this.listener = listener;
        this.fetchWindow = new Window(Math.max(1, initialFetchWindow * getGuardSpeed()));
        this.watchdog = new Alarm(scheduler, this::checkSilence);
        this.roundTripNanos = channel.getOpeningNanos();
        channel.setListener(this);
    }

    Peer getGuard() {
        return channel.getGuard();
    }

    /** The guard's uplink as a share of 20 Mbit/s, at most 1. Guards are drawn uniformly, but used by their speed. */
    double getGuardSpeed() {
        return ContactSampler.getUplinkShare(channel.getGuard().getUplinkBytesPerSecond());
    }

    Color getExitColor() {
        return channel.getExitColor();
    }

    Health getHealth() {
        return health;
    }

    boolean isUsable() {
        return health == Health.RESPONSIVE || health == Health.LATE;
    }

    boolean isIdle() {
        return attempts.isEmpty();
    }

    int getAttemptCount() {
        return attempts.size();
    }

    long getRoundTripNanos() {
        return roundTripNanos;
    }

    /** The time that waits for the processor may add to a round trip, if the relays lag as this host does. */
    long getLagAllowanceNanos() {
        return LAGS_PER_ROUND_TRIP * transport.getLagNanos();
    }

    /** How long a receipt has been outstanding. */
    long getUnansweredNanos() {
        return receiptOwed ? scheduler.getNanoTime() - silentSinceNanos : 0;
    }

    long getTargetLatencyNanos(Window window) {
        return roundTripNanos * 3 / 2 + (window == insertWindow ? INSERT_TARGET_NANOS : FETCH_TARGET_NANOS);
    }

    Attempt submit(Task task, ColorSet allowedColors, @Nullable Window window) {
        Attempt attempt = new Attempt(task, this, allowedColors, nextRequestId++, scheduler.getNanoTime(), window);
        // An insert's receipt waits for the upload of the chunk, so only a probe shows whether the tunnel is alive.
        expectFrame(!(task.getOperation() instanceof Operation.Insert));
        attempts.put(attempt.requestId, attempt);
        if (window == fetchWindow) {
            downlink.recordRequest();
        }
        if (window != null) {
            window.acquire();
        }
        channel.send(new TunnelMessage.Submit(attempt.requestId, task.getOperation(), allowedColors));
        return attempt;
    }

    /** Forgets an attempt. Its answer, if one arrives, is dropped. */
    void abandon(Attempt attempt) {
        if (attempts.remove(attempt.requestId) != null && attempt.window != null) {
            attempt.window.release();
            listener.onCapacityFreed();
        }
    }

    /** Asks the exit for a receipt, unless it owes one already. */
    void probe() {
        if (!receiptOwed && health != Health.CLOSED) {
            expectFrame(true);
            probeId = nextRequestId++;
            probedAtNanos = scheduler.getNanoTime();
            channel.send(new TunnelMessage.Probe(probeId));
        }
    }

    void close() {
        if (health != Health.CLOSED) {
            channel.close();
            watchdog.cancel();
            setHealth(Health.CLOSED);
            List.copyOf(attempts.values()).forEach(attempt -> finishAttempt(attempt, FetchResult.RETRY_LATER));
        }
    }

    @Override
    public void onBroken() {
        close();
    }

    @Override
    public void onMessage(TunnelMessage message) {
        long nowNanos = scheduler.getNanoTime();
        silentSinceNanos = nowNanos;
        receiptOwed = false;
        setHealth(Health.RESPONSIVE);
        if (message instanceof TunnelMessage.Result result && result.answer() instanceof FetchResult.Found) {
            downlink.recordAnswer();
        }
        Attempt attempt = attempts.get(message.requestId());
        if (attempt == null) {
            if (message.requestId() == probeId) {
                recordRoundTrip(nowNanos - probedAtNanos);
            }
        } else if (message instanceof TunnelMessage.Result result) {
            attempt.received = true;
            if (attempt.window != null && result.answer() instanceof FetchResult.RetryLater) {
                attempt.window.recordCongestion();
            } else if (attempt.window != null) {
                attempt.window.recordAnswer(nowNanos - attempt.sentAtNanos, getTargetLatencyNanos(attempt.window));
            }
            finishAttempt(attempt, result.answer());
        } else {
            attempt.received = true;
            if (attempts.size() == 1) {
                recordRoundTrip(nowNanos - attempt.sentAtNanos);
            }
        }
    }

    private void finishAttempt(Attempt attempt, Answer answer) {
        if (attempts.containsKey(attempt.requestId)) {
            abandon(attempt);
            attempt.task.onAnswer(attempt, answer);
        }
    }

    /** Loss only lengthens a sample, so the estimate follows a lower one at once and a higher one slowly. */
    private void recordRoundTrip(long sampleNanos) {
        roundTripNanos = Math.min(sampleNanos, roundTripNanos + (sampleNanos - roundTripNanos) / 8);
    }

    private void expectFrame(boolean receipt) {
        if (!receiptOwed && (receipt || attempts.isEmpty())) {
            silentSinceNanos = scheduler.getNanoTime();
        }
        receiptOwed |= receipt;
        watchdog.runWithin(getSilenceLimitNanos());
    }

    private long getSilenceLimitNanos() {
        return roundTripNanos + SILENCE_SLACK_NANOS + getLagAllowanceNanos();
    }

    private void checkSilence() {
        long silentNanos = scheduler.getNanoTime() - silentSinceNanos;
        long limitNanos = getSilenceLimitNanos();
        if (!receiptOwed) {
            if (silentNanos >= limitNanos + SILENCE_SLACK_NANOS && !attempts.isEmpty()) {
                probe();
            } else if (!attempts.isEmpty()) {
                watchdog.runWithin(limitNanos + SILENCE_SLACK_NANOS - silentNanos);
            }
        } else if (silentNanos >= 2 * limitNanos + BROKEN_SILENCE_NANOS) {
            close();
        } else if (health == Health.LATE && downlink.estimateDrainNanos() > 0) {
            // A full downlink drops packets, and QUIC's backoff then silences single links for seconds.
            watchdog.runWithin(SILENCE_SLACK_NANOS);
        } else if (silentNanos >= 2 * limitNanos) {
            watchdog.runWithin(2 * limitNanos + BROKEN_SILENCE_NANOS - silentNanos);
            setHealth(Health.STALLED);
        } else if (silentNanos >= limitNanos) {
            watchdog.runWithin(2 * limitNanos - silentNanos);
            setHealth(Health.LATE);
        } else {
            watchdog.runWithin(limitNanos - silentNanos);
        }
    }

    private void setHealth(Health current) {
        if (health != current && health != Health.CLOSED) {
            health = current;
            listener.onHealthChanged(this);
            if (current == Health.LATE || current == Health.STALLED) {
                List.copyOf(attempts.values()).forEach(attempt -> attempt.task.onTunnelSilent(attempt, current));
            }
        }
    }
}
