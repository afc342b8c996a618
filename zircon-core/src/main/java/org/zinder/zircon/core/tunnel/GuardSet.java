package org.zinder.zircon.core.tunnel;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.link.Dialer;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.link.PeerTable;
import org.zinder.zircon.core.message.PeerStatus.Interest;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.ring.ContactSampler;
import org.zinder.zircon.core.support.Alarm;
import org.zinder.zircon.core.support.Backoff;

/**
 * The few nodes of this node's color to which it hands tunnels. Each is drawn from a lookup of its own at a random
 * location, so guards say nothing about this node's position. A guard is replaced only when it no longer answers.
 */
final class GuardSet {
    static final int TARGET_COUNT = 6;

    /** A guard that fails this many dials in a row is replaced, as soon as another node answers. */
    private static final int MAX_DIAL_FAILURES = 2;

    private final Host host;
    private final PeerTable peers;
    private final Dialer dialer;
    private final Directory directory;
    private final Runnable changeListener;
    private final Alarm alarm;
    private final List<Slot> slots = new ArrayList<>();

    private static final class Slot {
        @Nullable
        Contact contact;

        @Nullable
        Peer peer;

        /** With one backoff for all slots, each round of failures would double the delay six times. */
        final Backoff backoff;

        int failureCount;
        boolean busy;

        Slot(RandomGenerator random) {
            this.backoff = new Backoff(Duration.ofMillis(250), Duration.ofMinutes(1), random);
        }
    }

    GuardSet(Host host, PeerTable peers, Dialer dialer, Directory directory, Runnable changeListener) {
        this.host = host;
        this.peers = peers;
        this.dialer = dialer;
        this.directory = directory;
        this.changeListener = changeListener;
        this.alarm = new Alarm(host.scheduler(), this::fillSlots);
    }

    /** Guards of another color were saved under another invite. They could see this node's keys ({@code unlinkable}). */
    void start(List<Contact> saved) {
        List<Contact> ofOwnColor = saved.stream()
                .filter(contact -> contact.color() == peers.getSelf().color())
                .toList();
        for (int index = 0; index < TARGET_COUNT; index++) {
            Slot slot = new Slot(host.random());
            slot.contact = index < ofOwnColor.size() ? ofOwnColor.get(index) : null;
            slots.add(slot);
        }
        fillSlots();
    }

    List<Contact> listContacts() {
        return slots.stream().map(slot -> slot.contact).filter(Objects::nonNull).toList();
    }

    List<Peer> listLinked() {
        return slots.stream().map(slot -> slot.peer).filter(Objects::nonNull).toList();
    }

    void onPeerChanged(Peer peer) {
        boolean anyLinked = false;
        for (Slot slot : slots) {
            if (slot.peer == peer && !peer.isOnRing()) {
                unlink(slot);
                slot.backoff.reset();
                alarm.runWithin(0);
            }
            anyLinked |= slot.peer != null;
        }
        if (!anyLinked && peer.isOnRing()) {
            slots.forEach(slot -> slot.backoff.reset());
            alarm.runWithin(0);
        }
    }

    /** Fills empty slots soon, because new candidates may exist. */
    void retrySoon() {
        for (Slot slot : slots) {
            if (slot.peer == null) {
                slot.backoff.reset();
                alarm.runWithin(slot.backoff.nextDelay());
            }
        }
    }

    /** Draws each guard again with {@code probability}. */
    void redraw(double probability) {
        for (Slot slot : slots) {
            if (!slot.busy && host.random().nextDouble() < probability) {
                drawGuard(slot);
            }
        }
    }

    private void fillSlots() {
        for (Slot slot : slots) {
            if (slot.peer != null || slot.busy) {
                continue;
            }
            boolean online = peers.getPeers().stream().anyMatch(Peer::isOnRing);
            if (slot.contact instanceof Contact contact && (slot.failureCount < MAX_DIAL_FAILURES || !online)) {
                // A failure while this node is offline says nothing about the guard.
                slot.failureCount = online ? slot.failureCount + 1 : 0;
                connect(slot, contact);
            } else if (online) {
                drawGuard(slot);
            }
        }
    }

    private void drawGuard(Slot slot) {
        slot.busy = true;
        directory.sampleContacts(contacts -> {
            Contact drawn =
                    selectGuard(contacts, contact -> dialer.isDialable(contact) && !isOtherGuard(slot, contact));
            if (drawn == null) {
                finishAttempt(slot);
            } else {
                connect(slot, drawn);
            }
        });
    }

    /**
     * A volunteer draws uniformly, whatever the uplink or NAT. Both are public, so a node that they kept from being
     * anyone's guard would be known to own every tunnel that it opens ({@code deniable}). A reader relays nothing in
     * any case, and draws fast nodes that it can reach from behind any NAT.
     */
    private @Nullable Contact selectGuard(List<Contact> contacts, Predicate<Contact> filter) {
        Color color = peers.getSelf().color();
        if (peers.getSelf().role() == Role.READER) {
            return ContactSampler.drawRelay(contacts, color, filter, host.random());
        }
        List<Contact> candidates = contacts.stream()
                .filter(contact -> contact.color() == color)
                .filter(filter)
                .toList();
        return candidates.isEmpty() ? null : candidates.get(host.random().nextInt(candidates.size()));
    }

    private void connect(Slot slot, Contact contact) {
        slot.busy = true;
        dialer.connect(contact, peer -> {
            if (peer != null && peer.isOnRing() && !isOtherGuard(slot, contact)) {
                peer.hold(Interest.PRIVATE);
                unlink(slot);
                slot.contact = peer.getContact();
                slot.peer = peer;
                slot.failureCount = 0;
                changeListener.run();
            }
            finishAttempt(slot);
        });
    }

    private void finishAttempt(Slot slot) {
        slot.busy = false;
        if (slot.peer == null) {
            alarm.runWithin(slot.backoff.nextDelay());
        }
    }

    private boolean isOtherGuard(Slot own, Contact contact) {
        return slots.stream()
                .anyMatch(slot ->
                        slot != own && slot.contact != null && slot.contact.id().equals(contact.id()));
    }

    private static void unlink(Slot slot) {
        if (slot.peer != null) {
            slot.peer.release(Interest.PRIVATE);
            slot.peer = null;
        }
    }
}
