package org.zinder.zircon.core.client;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.link.Peer;

/** Chooses the tunnel in which a task is expected to finish first. */
final class TunnelSelector {
    /** Past this many tunnels, a file claims only one through a guard that it does not use yet. The rest stay free. */
    private static final int MAX_OWNED_COUNT = 8;

    /** The time that a full window needs to drain. */
    private static final double WINDOW_NANOS = 900e6;

    /** The wait that one request ahead in the tunnel adds: a chunk on a 20 Mbit/s uplink. */
    static final double REQUEST_NANOS = 14e6;

    /** Makes a tunnel that the task has tried, or that is late, the last resort. */
    private static final double AVOIDANCE_NANOS = 2e9;

    /** The share of the load on a guard's other tunnels that delays this one, since they share its uplink. */
    private static final double GUARD_SHARING = 0.8;

    /** A slow guard delays a chunk by its transfer, and by about twice that for the chunks of others ahead of it. */
    private static final double SLOW_GUARD_WEIGHT = 3;

    private TunnelSelector() {}

    /** Returns null if no tunnel can take {@code task} now. */
    static @Nullable Tunnel selectTunnel(List<Tunnel> tunnels, Session session, Task task) {
        int ownedCount = 0;
        int freeCount = 0;
        for (Tunnel tunnel : tunnels) {
            if (tunnel.isUsable() && task.permitsExit(tunnel.getExitColor())) {
                ownedCount += tunnel.owner == session ? 1 : 0;
                freeCount += tunnel.owner == null ? 1 : 0;
            }
        }
        // Sharing a tunnel with another file lets its exit relate the two, so it happens only when tunnels run short.
        boolean mayShare =
                ownedCount + freeCount < (task.isBulk() ? TunnelPool.STRIPE_WIDTH : 1 + task.getAttemptCount());
        boolean mayClaim = ownedCount < MAX_OWNED_COUNT || !task.isBulk();
        Tunnel best = null;
        double bestNanos = Double.MAX_VALUE;
        for (Tunnel tunnel : tunnels) {
            boolean available = tunnel.owner == session
                    || (tunnel.owner == null
                            ? mayClaim || !ownsTunnelThrough(tunnels, session, tunnel.getGuard())
                            : mayShare);
            if (!available || !tunnel.isUsable() || !task.permitsExit(tunnel.getExitColor()) || task.isOpenIn(tunnel)) {
                continue;
            }
            // When all tunnels have broken at once, the task must keep its attempts for their replacements.
            if (tunnel.getHealth() == Tunnel.Health.LATE && task.getAttemptCount() > 0) {
                continue;
            }
            Window window = task.getWindow(tunnel);
            if (window != null && !window.hasRoom()) {
                continue;
            }
            double nanos = tunnel.getRoundTripNanos() + estimateWaitNanos(tunnels, tunnel, window);
            nanos += SLOW_GUARD_WEIGHT * REQUEST_NANOS * (1 / tunnel.getGuardSpeed() - 1);
            if (tunnel.getHealth() == Tunnel.Health.LATE || task.hasTried(tunnel)) {
                nanos += AVOIDANCE_NANOS;
            }
            if (nanos < bestNanos) {
                best = tunnel;
                bestNanos = nanos;
            }
        }
        return best;
    }

    private static boolean ownsTunnelThrough(List<Tunnel> tunnels, Session session, Peer guard) {
        for (Tunnel tunnel : tunnels) {
            if (tunnel.owner == session && tunnel.getGuard() == guard) {
                return true;
            }
        }
        return false;
    }

    private static double estimateWaitNanos(List<Tunnel> tunnels, Tunnel tunnel, @Nullable Window window) {
        double nanos =
                window == null ? tunnel.getAttemptCount() * REQUEST_NANOS : window.getUtilization() * WINDOW_NANOS;
        for (Tunnel other : tunnels) {
            if (other != tunnel && other.getGuard() == tunnel.getGuard() && window != null) {
                nanos += GUARD_SHARING * other.getAttemptCount() * REQUEST_NANOS;
            }
        }
        // A tunnel that has answered since a probe of all tunnels is known to be alive.
        return nanos + tunnel.getUnansweredNanos();
    }
}
