package org.zinder.zircon.core.membership;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.link.PeerTable;
import org.zinder.zircon.core.message.BulletinMessage;
import org.zinder.zircon.core.message.PeerStatus;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.support.Alarm;

/**
 * Keeps the newest bulletin. A node advertises its sequence number in every status, and asks one peer at a time for a
 * newer one, so it downloads each bulletin about once.
 */
public final class BulletinGossip {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    private final Host host;
    private final PeerTable peers;
    private final Consumer<Bulletin> listener;
    private final Alarm requestAlarm;
    /** A link delivers every message, so no peer needs the same bulletin twice. */
    private final Map<Peer, Integer> sentSequences = new HashMap<>(0);

    private @Nullable SignedBulletin newest;
    private long nextRequestAtNanos;

    /** {@code listener} receives each bulletin that becomes the newest. */
    public BulletinGossip(Host host, PeerTable peers, Consumer<Bulletin> listener) {
        this.host = host;
        this.peers = peers;
        this.listener = listener;
        this.requestAlarm = new Alarm(host.scheduler(), this::requestNewerBulletin);
        this.nextRequestAtNanos = host.scheduler().getNanoTime();
    }

    public Bulletin getBulletin() {
        return newest == null ? Bulletin.INITIAL : newest.content();
    }

    public @Nullable Opaque findEncodedBulletin() {
        return newest == null ? null : newest.encoded();
    }

    /**
     * Adopts and spreads {@code encoded} if it is newer, and returns whether it is now the newest bulletin.
     *
     * @throws IllegalArgumentException if the authority did not sign it
     */
    public boolean offerBulletin(Opaque encoded) {
        SignedBulletin offered = SignedBulletin.verify(encoded, host.cryptography()::verifyAuthoritySignature);
        Bulletin content = offered.content();
        if (content.sequence() > getBulletin().sequence()) {
            newest = offered;
            listener.accept(content);
            peers.refuseMembers(content.revocations()::contains, new BulletinMessage.BulletinCopy(encoded));
            peers.advertiseBulletin(content.sequence());
        }
        return encoded.equals(findEncodedBulletin());
    }

    public void onPeerChanged(Peer peer) {
        if (peer.isClosed()) {
            sentSequences.remove(peer);
        } else if (hasNewerBulletin(peer)) {
            requestAlarm.runWithin(nextRequestAtNanos - host.scheduler().getNanoTime());
        }
    }

    public void handleMessage(Peer peer, BulletinMessage message) {
        switch (message) {
            case BulletinMessage.GetBulletin _ -> sendBulletin(peer);
            case BulletinMessage.BulletinCopy(Opaque encoded) -> {
                try {
                    offerBulletin(encoded);
                } catch (IllegalArgumentException _) {
                    peer.close();
                }
            }
        }
    }

    private void sendBulletin(Peer peer) {
        int sequence = getBulletin().sequence();
        if (newest != null
                && sentSequences.getOrDefault(peer, 0) < sequence
                && peer.send(new BulletinMessage.BulletinCopy(newest.encoded()), TrafficClass.FETCH)) {
            sentSequences.put(peer, sequence);
        }
    }

    /** The draw is by member, so a liar that never delivers gains nothing from many links. */
    private void requestNewerBulletin() {
        List<Peer> sources =
                peers.getPeers().stream().filter(this::hasNewerBulletin).toList();
        if (sources.isEmpty()) {
            return;
        }
        NodeId id = drawElement(
                sources.stream().map(peer -> peer.getMember().id()).distinct().toList());
        drawElement(sources.stream()
                        .filter(peer -> peer.getMember().id().equals(id))
                        .toList())
                .send(new BulletinMessage.GetBulletin(), TrafficClass.CONTROL);
        nextRequestAtNanos = host.scheduler().getNanoTime() + REQUEST_TIMEOUT.toNanos();
        requestAlarm.runWithin(REQUEST_TIMEOUT);
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(host.random().nextInt(elements.size()));
    }

    private boolean hasNewerBulletin(Peer peer) {
        return peer.getStatus() instanceof PeerStatus status
                && status.bulletinSequence() > getBulletin().sequence();
    }
}
