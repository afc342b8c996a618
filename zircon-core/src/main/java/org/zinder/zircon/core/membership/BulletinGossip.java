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
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.Role;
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
    private MembershipStatus status = MembershipStatus.INITIAL;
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

    public MembershipStatus getStatus() {
        return status;
    }

    /**
     * Adopts and spreads {@code encoded} if it is newer than this node's bulletin.
     *
     * @throws IllegalArgumentException if the authority did not sign it
     */
    public void offerBulletin(Opaque encoded) {
        adoptIfNewer(verifyBulletin(encoded));
    }

    /**
     * Like {@link #offerBulletin}, for the operator: it also throws if {@code encoded} is outdated or would undo a
     * revocation. Between nodes only the sequence number counts, so that all of them agree.
     */
    public void announceBulletin(Opaque encoded) {
        SignedBulletin announced = verifyBulletin(encoded);
        Bulletin content = announced.content();
        boolean isSuccessor = content.sequence() > getBulletin().sequence() && content.isExtensionOf(getBulletin());
        if (!isSuccessor && !announced.equals(newest)) {
            throw new IllegalArgumentException("bulletin " + content.sequence() + " does not follow from bulletin "
                    + getBulletin().sequence() + ", which the node has; if it is the authority's newest, copy bulletin "
                    + getBulletin().sequence() + " to DIR/bulletin and repeat the change");
        }
        adoptIfNewer(announced);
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

    private SignedBulletin verifyBulletin(Opaque encoded) {
        return SignedBulletin.verify(encoded, host.cryptography()::verifyAuthoritySignature);
    }

    private void adoptIfNewer(SignedBulletin offered) {
        Bulletin content = offered.content();
        if (content.sequence() <= getBulletin().sequence()) {
            return;
        }
        newest = offered;
        host.cryptography().setTrustPolicy(content);
        Member self = peers.getSelf();
        status = new MembershipStatus(
                content.sequence(),
                content.isRevoked(self.id()),
                self.role() == Role.PUBLISHER && !createsValidStamps());
        listener.accept(content);
        peers.refuseMembers(content::isRevoked, new BulletinMessage.BulletinCopy(offered.encoded()));
        peers.advertiseBulletin(content.sequence());
    }

    private boolean createsValidStamps() {
        ChunkKey anyKey = new ChunkKey(0, 0, 0, 0);
        return host.cryptography().verifyStamp(anyKey, host.cryptography().createStamp(anyKey));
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
        return peer.getStatus() instanceof PeerStatus peerStatus
                && peerStatus.bulletinSequence() > getBulletin().sequence();
    }
}
