package org.zinder.zircon.core.ring;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.link.Uplinks;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Contact;

/** Draws contacts at random, weighted by uplink. */
public final class ContactSampler {
    private ContactSampler() {}

    /** An advertised uplink as a share of the highest credited one, from 0.01 to 1. */
    public static double getUplinkShare(int uplinkBytesPerSecond) {
        return Math.clamp((double) uplinkBytesPerSecond / Uplinks.MAX_CREDITED_BYTES_PER_SECOND, 0.01, 1);
    }

    /** Returns up to {@code count} distinct contacts. The weight is quadratic, so slow nodes are seldom drawn. */
    public static List<Contact> drawContacts(List<Contact> contacts, int count, RandomGenerator random) {
        record Ranked(Contact contact, double rank) {}
        List<Ranked> ranked = new ArrayList<>();
        for (Contact contact : contacts) {
            double share = getUplinkShare(contact.uplinkBytesPerSecond());
            ranked.add(new Ranked(contact, random.nextExponential() / (share * share)));
        }
        ranked.sort(Comparator.comparingDouble(Ranked::rank));
        return ranked.stream().limit(count).map(Ranked::contact).toList();
    }

    /**
     * Draws a relay or a reader's guard of {@code color}. It prefers nodes that need no hole punch, because a request for one
     * shows the link to the nodes that route it.
     */
    public static @Nullable Contact drawRelay(
            List<Contact> contacts, Color color, Predicate<Contact> filter, RandomGenerator random) {
        List<Contact> ofColor = contacts.stream()
                .filter(contact -> contact.color() == color)
                .filter(filter)
                .toList();
        List<Contact> direct =
                ofColor.stream().filter(contact -> !contact.needsHolePunch()).toList();
        List<Contact> drawn = drawContacts(direct.isEmpty() ? ofColor : direct, 1, random);
        return drawn.isEmpty() ? null : drawn.getFirst();
    }
}
