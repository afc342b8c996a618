package org.zinder.zircon.core.ring;

import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.link.Dialer;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.link.PeerTable;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.message.PeerStatus;
import org.zinder.zircon.core.message.PeerStatus.Reachability;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.routing.Router;
import org.zinder.zircon.core.support.Alarm;
import org.zinder.zircon.core.support.Backoff;

/**
 * Decides whether a volunteer takes its ring position. A random node without a link to it dials its public address,
 * first unannounced and then after a hole punch. The first nodes of a network have no such tester: they assume that
 * they are reachable, and test it once the network has grown.
 */
final class ReachabilityCheck {
    private static final Duration RECHECK_INTERVAL = Duration.ofHours(1);
    private static final Duration UNREACHABLE_RECHECK_INTERVAL = Duration.ofMinutes(10);

    /** A node is not ready until its first result, so it retries sooner than for a recheck. */
    private static final Duration MAX_JOIN_RETRY_DELAY = Duration.ofSeconds(8);
    /** Rounds without a tester after which a node assumes that it is reachable. */
    private static final int MAX_UNTESTED_ROUNDS = 3;

    private final Host host;
    private final PeerTable peers;
    private final Dialer dialer;
    private final Router router;
    private final Runnable changeListener;
    private final Consumer<Contact> ownContactListener;
    private final Alarm alarm;
    private final Backoff backoff;
    private final Backoff joinBackoff;

    private @Nullable InetSocketAddress verifiedAddress;
    private @Nullable Reachability unconfirmedResult;
    /** It stays at the hole punch after an inconclusive round, so that the failed direct dial is not repeated. */
    private Reachability nextTest = Reachability.DIRECT;

    private int untestedRoundCount;
    private boolean addressChanged;
    private boolean running;
    private boolean started;

    ReachabilityCheck(
            Host host,
            PeerTable peers,
            Dialer dialer,
            Router router,
            Runnable changeListener,
            Consumer<Contact> ownContactListener) {
        this.ownContactListener = ownContactListener;
        this.dialer = dialer;
        this.host = host;
        this.peers = peers;
        this.router = router;
        this.changeListener = changeListener;
        this.alarm = new Alarm(host.scheduler(), this::startRound);
        this.backoff = new Backoff(Duration.ofMillis(400), Duration.ofMinutes(1), host.random());
        this.joinBackoff = new Backoff(Duration.ofMillis(400), MAX_JOIN_RETRY_DELAY, host.random());
    }

    /** Whether this node is a reader, or a volunteer that a test has found unreachable. */
    boolean isKnownOffRing() {
        return !peers.isOnRing() && (peers.getSelf().role() == Role.READER || verifiedAddress != null);
    }

    void onPeerChanged(Peer peer) {
        if (peers.getSelf().role() == Role.READER) {
            return;
        }
        if (peer.isClosed()) {
            dialer.recordContact(peer.getContact().address());
            return;
        }
        if (!started && !peer.isOutbound()) {
            // A link that arrives before any check shows that this node is a seed or is known to its former peers.
            setReachability(Reachability.DIRECT);
        }
        if (!started && peer.isOnRing()) {
            started = true;
            alarm.runWithin(0);
        } else if (hasOtherAddress(peer) && hasAddressChanged()) {
            addressChanged = true;
            nextTest = Reachability.DIRECT;
            backoff.reset();
            alarm.runWithin(backoff.nextDelay());
        }
    }

    /** A NAT admits an address that this node has sent to, which would look like no NAT at all. */
    private boolean isStranger(Contact contact) {
        return peers.findPeer(contact.id()) == null
                && !dialer.hasRecentlyContacted(contact.address())
                && !contact.id().equals(peers.getSelf().id());
    }

    private boolean hasOtherAddress(Peer peer) {
        return peer.getStatus() instanceof PeerStatus status
                && !status.observedAddress().equals(verifiedAddress);
    }

    /** A symmetric NAT shows each peer another port, so only a new IP address may make an unreachable node reachable. */
    private boolean hasAddressChanged() {
        if (addressChanged
                || verifiedAddress == null
                || !(peers.findPublicAddress() instanceof InetSocketAddress current)) {
            return false;
        }
        return peers.isOnRing()
                ? !current.equals(verifiedAddress)
                : !current.getAddress().equals(verifiedAddress.getAddress());
    }

    private void startRound() {
        if (!running) {
            running = true;
            findTester(tester -> test(tester, nextTest));
        }
    }

    private void findTester(Consumer<Contact> callback) {
        router.lookUp(host.random().nextLong(), contacts -> {
            // A second user of an invite never passes the test, so this is its only chance to notice the first.
            contacts.stream()
                    .filter(contact -> contact.id().equals(peers.getSelf().id()))
                    .forEach(ownContactListener);
            List<Contact> unlinked = contacts.stream().filter(this::isStranger).toList();
            if (!unlinked.isEmpty()) {
                callback.accept(unlinked.get(host.random().nextInt(unlinked.size())));
                return;
            }
            if (!contacts.isEmpty()
                    && ++untestedRoundCount == MAX_UNTESTED_ROUNDS
                    && !peers.isOnRing()
                    && verifiedAddress == null) {
                setReachability(Reachability.DIRECT);
            }
            finishInconclusiveRound();
        });
    }

    private void test(Contact tester, Reachability tested) {
        Contact own = peers.findOwnContact();
        if (own == null) {
            finishInconclusiveRound();
            return;
        }
        if (!hasSameAddressFamily(own, tester)) {
            // Dual-stack testers could dial this node, but its other ring neighbors could not.
            conclude(Reachability.NONE, own.address());
            return;
        }
        if (tested == Reachability.HOLE_PUNCH) {
            dialer.punchHole(tester.address());
        }
        router.route(new Operation.DialBack(tester.id(), own), answer -> {
            if (tested == Reachability.DIRECT && dialer.hasRecentlyContacted(tester.address())) {
                finishInconclusiveRound();
            } else if (answer.equals(new Answer.Outcome(true))
                    && peers.findPeer(tester.id()) instanceof Peer peer
                    && !peer.isOutbound()) {
                conclude(tested, own.address());
            } else if (!answer.equals(new Answer.Outcome(false))) {
                finishInconclusiveRound();
            } else if (tested == Reachability.DIRECT) {
                nextTest = Reachability.HOLE_PUNCH;
                findTester(secondTester -> test(secondTester, Reachability.HOLE_PUNCH));
            } else {
                conclude(Reachability.NONE, own.address());
            }
        });
    }

    private static boolean hasSameAddressFamily(Contact first, Contact second) {
        return first.address().getAddress() instanceof Inet4Address
                == second.address().getAddress() instanceof Inet4Address;
    }

    /** Loss, overload or a lying tester can only make a result worse, so two rounds must agree on a downgrade. */
    private void conclude(Reachability result, InetSocketAddress address) {
        boolean verified = verifiedAddress != null && !addressChanged;
        boolean repeated = result == unconfirmedResult || (verified && result == peers.getReachability());
        boolean confirmed =
                result == Reachability.DIRECT || (repeated && !host.transport().isOverloaded());
        if (confirmed || !verified || !peers.isOnRing()) {
            setReachability(result);
        }
        unconfirmedResult = confirmed ? null : result;
        verifiedAddress = address;
        addressChanged = false;
        nextTest = Reachability.DIRECT;
        Duration interval = result == Reachability.NONE ? UNREACHABLE_RECHECK_INTERVAL : RECHECK_INTERVAL;
        finishRound(confirmed ? Alarm.addJitter(interval, host.random()) : backoff.nextDelay());
    }

    private void finishInconclusiveRound() {
        boolean joining = verifiedAddress == null && !peers.isOnRing();
        finishRound((joining && !host.transport().isOverloaded() ? joinBackoff : backoff).nextDelay());
    }

    private void finishRound(Duration nextRoundDelay) {
        running = false;
        alarm.runWithin(nextRoundDelay);
    }

    private void setReachability(Reachability reachability) {
        if (reachability != peers.getReachability()) {
            peers.advertiseReachability(reachability);
            changeListener.run();
        }
    }
}
