package org.zinder.zircon.core.ring;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Cryptography;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.Transport;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.link.PeerTable;
import org.zinder.zircon.core.message.ContactNotice;
import org.zinder.zircon.core.message.PeerStatus;
import org.zinder.zircon.core.support.Alarm;

/**
 * Signs this node's public address and gives it to its ring neighbors. A member that forwards this node's datagrams, or
 * lies about their source, must not get its own address signed. So only peers that are linked at the address which they
 * state themselves have a vote, and one vote is not enough. Joiners that one member forwards appear at its IP address and
 * could confirm each other, so a peer at the IP address for which it votes counts only if no port is translated.
 */
final class OwnContact {
    private static final int MIN_VOTE_COUNT = 2;

    private final Cryptography cryptography;
    private final Transport transport;
    private final PeerTable peers;
    private final Alarm updateAlarm;
    private @Nullable ContactNotice notice;
    private int guardLoad;

    OwnContact(Host host, PeerTable peers) {
        this.cryptography = host.cryptography();
        this.transport = host.transport();
        this.peers = peers;
        this.updateAlarm = new Alarm(host.scheduler(), this::updateNotice);
    }

    @Nullable
    ContactNotice getNotice() {
        return notice;
    }

    void setGuardLoad(int current) {
        guardLoad = current;
        updateAlarm.runWithin(0);
    }

    /** The peer sent a status or a contact notice. */
    void onPeerChanged(Peer peer) {
        if (!peer.isRoutable() || !(peer.getStatus() instanceof PeerStatus status)) {
            return;
        }
        if (notice != null && notice.addressProof() != null && notice.address().equals(status.observedAddress())) {
            peer.sendContactNoticeIfNeeded(notice);
        } else {
            updateAlarm.runWithin(0);
        }
    }

    private void updateNotice() {
        InetSocketAddress confirmed = findConfirmedAddress();
        ContactNotice current;
        if (notice != null
                && notice.addressProof() != null
                && (confirmed == null || confirmed.equals(notice.address()))) {
            current = new ContactNotice(notice.address(), notice.addressProof(), guardLoad);
        } else if (confirmed != null) {
            current = new ContactNotice(confirmed, cryptography.signAddress(confirmed), guardLoad);
        } else if (peers.findPublicAddress() instanceof InetSocketAddress unconfirmed) {
            current = new ContactNotice(unconfirmed, null, guardLoad);
        } else {
            return;
        }
        notice = current;
        peers.getPeers().forEach(peer -> peer.sendContactNoticeIfNeeded(current));
    }

    /** Nodes that share a machine see each other at the ports of their sockets. */
    private boolean mayBeForwarded(InetSocketAddress voter, InetSocketAddress observed) {
        return voter.getAddress().equals(observed.getAddress()) && observed.getPort() != transport.getLocalPort();
    }

    private @Nullable InetSocketAddress findConfirmedAddress() {
        List<InetSocketAddress> votes = new ArrayList<>();
        for (Peer peer : peers.getRoutingTable().getPeers()) {
            if (peer.getContactNotice() instanceof ContactNotice stated
                    && stated.address().equals(peer.getContact().address())
                    && peer.getStatus() instanceof PeerStatus status
                    && !mayBeForwarded(stated.address(), status.observedAddress())) {
                votes.add(status.observedAddress());
            }
        }
        int requiredCount = Math.max(MIN_VOTE_COUNT, votes.size() / 2 + 1);
        return votes.stream()
                .filter(address -> Collections.frequency(votes, address) >= requiredCount)
                .findFirst()
                .orElse(null);
    }
}
