package org.zinder.zircon.core.ring;

import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.link.Dialer;
import org.zinder.zircon.core.link.Neighbor;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.link.PeerTable;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.SizeHistory;
import org.zinder.zircon.core.routing.Router;

/** Connects the parts of this package, and presents their state to the rest of the node. */
public final class Ring implements RingView {
    private static final int MAX_SAVED_PEER_COUNT = 32;

    private final PeerTable peers;
    private final Runnable changeListener;
    private final RingLinks ringLinks;
    private final NetworkSize networkSize;
    private final RoutingLinks routingLinks;
    private final Bootstrap bootstrap;
    private final ReachabilityCheck reachabilityCheck;
    private final NatTraversalHandler natTraversal;

    /** {@code changeListener} runs after a change of anything that {@link RingView} shows. */
    public Ring(
            Host host,
            PeerTable peers,
            Dialer dialer,
            Router router,
            List<InetSocketAddress> seeds,
            SizeHistory savedSizeHistory,
            Runnable changeListener) {
        this.peers = peers;
        this.changeListener = changeListener;
        this.networkSize = new NetworkSize(host, peers, savedSizeHistory, this::notifyChanged);
        this.ringLinks = new RingLinks(host, peers, dialer, this::onNeighborsChanged, this::rememberLostNeighbor);
        this.routingLinks = new RoutingLinks(host, peers, dialer, router, ringLinks, networkSize::getEstimate);
        this.bootstrap =
                new Bootstrap(host, peers, dialer, router, seeds, ringLinks::offerContacts, networkSize::isIntact);
        this.reachabilityCheck = new ReachabilityCheck(
                host, peers, dialer, router, this::onReachabilityChanged, ringLinks::checkOwnContact);
        this.natTraversal = new NatTraversalHandler(host, peers, dialer);
    }

    public void start(List<Contact> knownPeers) {
        bootstrap.start(knownPeers);
    }

    public void onPeerChanged(Peer peer) {
        reachabilityCheck.onPeerChanged(peer);
        ringLinks.onPeerChanged(peer);
        routingLinks.onPeerChanged(peer);
        networkSize.onPeerChanged(peer);
    }

    /** The ring neighbors and this node. */
    public Answer.Contacts listContacts() {
        return ringLinks.listContacts();
    }

    public void execute(Operation.OnNode operation, Consumer<Answer> callback) {
        natTraversal.execute(operation, callback);
    }

    /** Nodes to join through after a restart. They are chosen for routing, never for a request. */
    public List<Contact> listKnownPeers() {
        Stream<Contact> routable = peers.getRoutingTable().getPeers().stream().map(Peer::getContact);
        return Stream.concat(routable, bootstrap.getRemembered().stream())
                .filter(contact -> !contact.needsHolePunch())
                .distinct()
                .limit(MAX_SAVED_PEER_COUNT)
                .toList();
    }

    /** Remembers nodes from a lookup. A node off the ring has no routing links to save instead. */
    public void rememberContacts(List<Contact> contacts) {
        if (!peers.isOnRing()) {
            contacts.stream().filter(contact -> !contact.needsHolePunch()).forEach(bootstrap::remember);
        }
    }

    /** Whether this node stays off the ring, as opposed to being on it or still testing its reachability. */
    public boolean isKnownOffRing() {
        return reachabilityCheck.isKnownOffRing();
    }

    public SizeHistory getSizeHistory() {
        return networkSize.getHistory();
    }

    /** Applies the node count that the authority stated, unless this node has applied it before. */
    public void startSizeEpoch(SizeHistory stated) {
        networkSize.startEpoch(stated);
    }

    @Override
    public boolean isOnRing() {
        return peers.isOnRing();
    }

    @Override
    public List<Neighbor> getNeighbors() {
        return Collections.unmodifiableList(ringLinks.getNeighbors());
    }

    @Override
    public boolean isSettled() {
        return ringLinks.isSettled();
    }

    @Override
    public int getNetworkSize() {
        return networkSize.getEstimate();
    }

    @Override
    public boolean isNetworkIntact() {
        return networkSize.isIntact();
    }

    private void rememberLostNeighbor(Contact contact) {
        bootstrap.remember(contact);
    }

    private void onReachabilityChanged() {
        ringLinks.onReachabilityChanged();
        bootstrap.lookUpOwnLocation();
    }

    private void onNeighborsChanged() {
        networkSize.setNeighbors(ringLinks.getNeighbors());
        notifyChanged();
    }

    private void notifyChanged() {
        routingLinks.onRingChanged();
        bootstrap.onRingChanged();
        changeListener.run();
    }
}
