package org.zinder.zircon.core.client;

import java.util.ArrayDeque;
import java.util.Deque;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.support.Alarm;
import org.zinder.zircon.core.support.Counters;
import org.zinder.zircon.core.tunnel.Tunnels;

/** The sessions of one node and the tunnels that they share. */
public final class Client {
    private final Host host;
    private final Counters counters;
    private final Tunnels tunnels;
    private final int replicaCount;
    private final TunnelPool pool;
    private final Session sharedSession;
    private final Alarm dispatchAlarm;
    private final Deque<Session> waitingSessions = new ArrayDeque<>(2);

    public Client(Host host, Tunnels tunnels, Member self, int replicaCount, Counters counters) {
        this.host = host;
        this.counters = counters;
        this.tunnels = tunnels;
        this.replicaCount = replicaCount;
        this.dispatchAlarm = new Alarm(host.scheduler(), this::dispatchTasks);
        this.pool = new TunnelPool(host, self.role(), tunnels, counters, this::dispatchSoon);
        this.sharedSession = new Session(this, host, true);
    }

    public ChunkSession openSession() {
        return new Session(this, host, false);
    }

    public ChunkSession getSharedSession() {
        return sharedSession;
    }

    /** Whether the tunnels suffice for fetches, inserts and their confirmations. */
    public boolean isReady() {
        return pool.hasTwoExitColors();
    }

    public int getTunnelCount() {
        return pool.countUsable();
    }

    public void onGuardsChanged() {
        pool.shortenBuildPause();
    }

    public void onNetworkGrown() {
        pool.expireAllSoon();
    }

    TunnelPool getPool() {
        return pool;
    }

    ColorSet getRoutableColors() {
        return ColorSet.ALL.without(tunnels.getOwnColor());
    }

    int getReplicaCount() {
        return replicaCount;
    }

    void countAttempt(boolean retry) {
        counters.increment(retry ? Counters.Event.CLIENT_RETRIES : Counters.Event.CLIENT_ATTEMPTS);
    }

    void onTaskQueued(Session session) {
        if (!waitingSessions.contains(session)) {
            waitingSessions.addLast(session);
        }
        dispatchSoon();
    }

    private void dispatchSoon() {
        if (!waitingSessions.isEmpty()) {
            dispatchAlarm.runWithin(0);
        }
    }

    /** Sessions take turns, one bulk task each, so that a video does not starve a document. */
    private void dispatchTasks() {
        waitingSessions.forEach(Session::dispatchUrgentTasks);
        for (int blockedCount = 0; blockedCount < waitingSessions.size(); ) {
            Session session = waitingSessions.removeFirst();
            blockedCount = session.dispatchBulkTask() ? 0 : blockedCount + 1;
            waitingSessions.addLast(session);
        }
        waitingSessions.removeIf(session -> !session.hasQueuedTasks());
        waitingSessions.forEach(Session::watchProgress);
        if (!waitingSessions.isEmpty() && !pool.hasTwoExitColors()) {
            pool.shortenBuildPause();
        }
    }
}
