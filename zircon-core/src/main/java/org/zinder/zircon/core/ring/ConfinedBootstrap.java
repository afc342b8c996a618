package org.zinder.zircon.core.ring;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.StateStore;
import org.zinder.zircon.core.link.Dialer;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.link.PeerTable;
import org.zinder.zircon.core.message.PeerStatus;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.Seed;
import org.zinder.zircon.core.support.Alarm;
import org.zinder.zircon.core.support.Backoff;

/**
 * Finds the network for a node that may contact its own color only ({@code unlinkable}). Seeds of unknown color
 * are dialed one at a time. A new reader takes the color of the first that answers, and afterwards
 * needs a seed only while her guards are silent.
 */
final class ConfinedBootstrap {
    /** A single peer may answer every lookup with nothing. */
    private static final int MIN_PEER_COUNT = 2;

    /** Saved guards, or the guards that a seed names, get this long to answer. */
    private static final Duration MIN_ROUND_INTERVAL = Duration.ofSeconds(2);

    /**
     * After this long, further seeds of the same color are dialed beside a silent one. A live seed nearly always answers
     * sooner, which matters if the listed colors are wrong.
     */
    private static final Duration SEED_HEDGE_DELAY = Duration.ofMillis(2500);

    private static final int HEDGED_SEED_COUNT = 3;

    private final Host host;
    private final PeerTable peers;
    private final Dialer dialer;
    private final SeedList seeds;
    private final Runnable stateListener;
    private final Alarm alarm;
    private final Backoff backoff;
    private final KnownPeers verifiedPeers = new KnownPeers();
    private final Set<Seed> retriedSeeds = new HashSet<>(0);
    private @Nullable Seed entrySeed;
    private boolean colorPending;
    private int openSeedDialCount;
    private @Nullable Member respondingSeed;
    private int failedRoundCount;

    /** {@code stateListener} runs after a change of {@link #getEntrySeed}. */
    ConfinedBootstrap(Host host, PeerTable peers, Dialer dialer, SeedList seeds, Runnable stateListener) {
        this.host = host;
        this.peers = peers;
        this.dialer = dialer;
        this.seeds = seeds;
        this.stateListener = stateListener;
        this.alarm = new Alarm(host.scheduler(), this::runRound);
        this.backoff = new Backoff(MIN_ROUND_INTERVAL, Bootstrap.MAX_ISOLATED_INTERVAL, host.random());
    }

    void startAsReader(StateStore.SavedState state) {
        entrySeed = state.entrySeed();
        state.knownPeers().reversed().forEach(this::rememberVerified);
        colorPending = state.guards().isEmpty() && listVerified().isEmpty();
        if (!colorPending) {
            alarm.runWithin(state.guards().isEmpty() ? Duration.ZERO : MIN_ROUND_INTERVAL);
            return;
        }
        applyEntryColor();
        runRound();
    }

    @Nullable
    Seed getEntrySeed() {
        return entrySeed;
    }

    void rememberVerified(Contact contact) {
        if (contact.color() == peers.getSelf().color()) {
            verifiedPeers.addContact(contact);
        }
    }

    List<Contact> listVerified() {
        return verifiedPeers.listContacts();
    }

    void onPeerChanged(Peer peer) {
        if (entrySeed == null && colorPending) {
            respondingSeed = peer.getMember();
        }
        if (peers.isConfined() && !peer.isOnRing() && failedRoundCount == 0) {
            alarm.runWithin(MIN_ROUND_INTERVAL);
        }
    }

    private void runRound() {
        if (!peers.isConfined()
                || peers.getPeers().stream().filter(Peer::isOnRing).count() >= MIN_PEER_COUNT) {
            failedRoundCount = 0;
            backoff.reset();
            return;
        }
        if (openSeedDialCount == 0) {
            updateEntrySeed();
            List<Seed> candidates = new ArrayList<>(listDialableSeeds());
            Collections.shuffle(candidates, host.random());
            dialSeeds(new ArrayDeque<>(candidates), 1);
        }
        // The entry seed has this node's address already, and the other known peers do not.
        if (failedRoundCount++ > 0) {
            verifiedPeers
                    .drawUnlinked(Bootstrap.REMEMBERED_PER_ROUND, peers, host.random())
                    .forEach(contact -> dialer.connectVerified(contact, this::holdEntryLink));
        }
        alarm.runWithin(MIN_ROUND_INTERVAL.plus(backoff.nextDelay()));
    }

    private void updateEntrySeed() {
        if (entrySeed != null && seeds.isObsolete(entrySeed, colorPending)) {
            entrySeed = null;
        }
        List<Seed> identified = seeds.getEntryCandidates().stream()
                .filter(seed -> seed.identity() != null)
                .toList();
        if (colorPending && entrySeed == null && !identified.isEmpty()) {
            // A silent seed has her address too, so the choice must outlast this process.
            entrySeed = identified.get(host.random().nextInt(identified.size()));
            applyEntryColor();
        }
    }

    /** If another member than the listed one answered at the entry seed, the other listed colors may be wrong too. */
    private List<Seed> listDialableSeeds() {
        Stream<Seed> ofOwnColor = seeds.getAuthoritySeeds().stream()
                .filter(seed -> seed.hasColor(peers.getSelf().color()));
        if (!(entrySeed instanceof Seed entry)) {
            return colorPending ? seeds.getEntryCandidates() : ofOwnColor.toList();
        }
        boolean contradicted = seeds.getAuthoritySeeds().stream()
                .anyMatch(seed ->
                        seed.identity() != null && seed.address().equals(entry.address()) && !seed.equals(entry));
        return contradicted
                ? List.of(entry)
                : Stream.concat(Stream.of(entry), ofOwnColor).distinct().toList();
    }

    private void dialSeeds(Deque<Seed> candidates, int count) {
        for (int index = 0; index < count && !candidates.isEmpty(); index++) {
            Seed seed = candidates.removeFirst();
            Cancellable hedge = host.scheduler()
                    .schedule(
                            SEED_HEDGE_DELAY,
                            () -> dialSeeds(candidates, seed.identity() == null ? 0 : HEDGED_SEED_COUNT));
            openSeedDialCount++;
            dialer.dial(seed.address(), peer -> {
                openSeedDialCount--;
                hedge.cancel();
                if (peer == null && colorPending && entrySeed != null && retriedSeeds.add(seed)) {
                    // A handshake can time out on a lossy link, and the next round waits for the dials to dead seeds.
                    candidates.addLast(seed);
                }
                if (peer != null) {
                    candidates.clear();
                    onSeedLinked(seed.address(), peer);
                } else if (entrySeed == null && respondingSeed != null) {
                    // The link closed before the seed's status arrived, but the seed was not silent.
                    candidates.clear();
                    entrySeed = new Seed(seed.address(), Seed.Identity.of(respondingSeed));
                    applyEntryColor();
                } else {
                    dialSeeds(candidates, 1);
                }
            });
        }
    }

    private void onSeedLinked(InetSocketAddress address, Peer peer) {
        if (colorPending) {
            colorPending = false;
            entrySeed = new Seed(address, Seed.Identity.of(peer.getMember()));
            applyEntryColor();
            rememberVerified(peer.getContact());
            failedRoundCount = 0;
        }
        holdEntryLink(peer);
    }

    private void applyEntryColor() {
        Color color = entrySeed != null && entrySeed.identity() instanceof Seed.Identity identity
                ? identity.color()
                : peers.getSelf().color();
        peers.setReaderColor(color, colorPending);
        stateListener.run();
    }

    private void holdEntryLink(@Nullable Peer peer) {
        if (peer != null) {
            peer.hold(PeerStatus.Interest.PRIVATE);
            host.scheduler().schedule(Bootstrap.ENTRY_HOLD, () -> peer.release(PeerStatus.Interest.PRIVATE));
        }
    }
}
