package org.zinder.zircon.core.tunnel;

import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.model.Contact;

/** A source of new guards. */
interface GuardSource {
    /** Whether the ring neighbors of a node list it at its known address. */
    enum Listing {
        LISTED,
        ABSENT,
        NO_ANSWER
    }

    /**
     * Calls back, never inside this call, with a random verified node of this node's color that {@code filter} accepts, or
     * with null.
     *
     * @param firstHop the peer to ask, or null for any
     * @param appliesLoadBound whether to omit candidates with many clients
     */
    void drawGuard(
            @Nullable Peer firstHop,
            boolean appliesLoadBound,
            Predicate<Contact> filter,
            Consumer<@Nullable Contact> callback);

    /** Calls back, never inside this call, with whether a lookup lists {@code contact} at its address. */
    void checkListed(Contact contact, Consumer<Listing> callback);
}
