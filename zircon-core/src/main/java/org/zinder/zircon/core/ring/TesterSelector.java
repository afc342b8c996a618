package org.zinder.zircon.core.ring;

import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.link.Dialer;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.link.PeerTable;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.routing.Router;

/**
 * Finds a node that can test this volunteer's reachability, and a path to it. The request names the volunteer's address,
 * so without a ring position the tester and the path have the volunteer's color ({@code unlinkable}). Only a volunteer
 * that is not confined yet uses other colors, where its own has too few nodes.
 */
final class TesterSelector {
    private final Host host;
    private final PeerTable peers;
    private final Dialer dialer;
    private final Router router;
    private final GuardDirectory directory;
    private final Consumer<Contact> ownContactListener;

    /** The outcome of one search. */
    sealed interface Result {}

    /** {@code firstHop} is null for any peer of {@code pathColors}. */
    record Tester(Contact contact, @Nullable Peer firstHop, ColorSet pathColors) implements Result {}

    enum Failure implements Result {
        /** This node has sent datagrams to every node that the lookup found. */
        NO_UNCONTACTED_NODE,
        NO_ANSWER
    }

    TesterSelector(
            Host host,
            PeerTable peers,
            Dialer dialer,
            Router router,
            GuardDirectory directory,
            Consumer<Contact> ownContactListener) {
        this.host = host;
        this.peers = peers;
        this.dialer = dialer;
        this.router = router;
        this.directory = directory;
        this.ownContactListener = ownContactListener;
    }

    void findTester(Consumer<Result> callback) {
        if (peers.isConfined()) {
            directory.lookUpCandidates(
                    null,
                    candidates -> callback.accept(candidates.stream()
                            .filter(candidate ->
                                    isUncontacted(candidate.contact()) && directory.verifyCandidate(candidate))
                            .findFirst()
                            .<Result>map(candidate -> new Tester(
                                    candidate.contact(),
                                    null,
                                    ColorSet.of(peers.getSelf().color())))
                            .orElse(Failure.NO_UNCONTACTED_NODE)));
        } else {
            router.lookUp(
                    host.random().nextLong(),
                    contacts -> selectTester(
                            new ArrayList<>(contacts),
                            result -> callback.accept(peers.isConfined() ? Failure.NO_ANSWER : result)));
        }
    }

    void requestDialBack(Tester tester, Contact own, Consumer<Answer> callback) {
        Operation dialBack = new Operation.DialBack(tester.contact().id(), own);
        if (tester.firstHop() instanceof Peer firstHop) {
            router.routeThrough(firstHop, dialBack, tester.pathColors(), callback);
        } else {
            router.route(dialBack, tester.pathColors(), callback);
        }
    }

    boolean hasOwnAddressFamily(Contact contact) {
        return peers.findPublicAddress() instanceof InetSocketAddress own
                && own.getAddress() instanceof Inet4Address == contact.address().getAddress() instanceof Inet4Address;
    }

    private void selectTester(List<Contact> contacts, Consumer<Result> callback) {
        Member self = peers.getSelf();
        // A second user of an invite never passes the test, so this is its only chance to notice the first.
        contacts.stream().filter(contact -> contact.id().equals(self.id())).forEach(ownContactListener);
        Collections.shuffle(contacts, host.random());
        Contact tester = contacts.stream()
                .filter(this::isUncontacted)
                .min(Comparator.comparing(contact -> contact.color() != self.color()))
                .orElse(null);
        if (tester == null) {
            callback.accept(contacts.isEmpty() ? Failure.NO_ANSWER : Failure.NO_UNCONTACTED_NODE);
            return;
        }
        // The contacts are ring neighbors, so a path through one of them has one or two hops.
        Contact relay = contacts.stream()
                .filter(contact -> contact.color() == self.color() && !contact.equals(tester))
                .filter(contact -> !contact.needsHolePunch() && dialer.isDialable(contact))
                .min(Comparator.comparing(this::isUncontacted))
                .orElse(null);
        if (relay == null || peers.isOnRing() || !hasOwnAddressFamily(relay)) {
            callback.accept(new Tester(tester, null, ColorSet.ALL));
            return;
        }
        ColorSet pathColors = new ColorSet(
                ColorSet.of(self.color()).bits() | ColorSet.of(tester.color()).bits());
        dialer.connect(
                relay,
                peer -> callback.accept(peer == null ? Failure.NO_ANSWER : new Tester(tester, peer, pathColors)));
    }

    /** A NAT admits an address that this node has sent to, which would look like no NAT at all. */
    private boolean isUncontacted(Contact contact) {
        return peers.findPeer(contact.id()) == null
                && !dialer.hasRecentlyContacted(contact.address())
                && !contact.id().equals(peers.getSelf().id());
    }
}
