package org.zinder.zircon.node.transport;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.Role;

/** The links of a node, handshakes included, by connection id. It enforces the limits on what peers can occupy. */
final class LinkTable {
    static final int MAX_INBOUND_LINKS = 1024;
    static final int MAX_OUTBOUND_LINKS = 1024;
    static final int MAX_INBOUND_HANDSHAKES = 256;

    /** Applies to one socket address and to one member. Readers share an invite, so only their addresses count. */
    static final int MAX_INBOUND_LINKS_PER_PEER = 64;

    static final int MAX_PARTIAL_MESSAGE_BYTES = 16 << 20;

    private final LongObjectMap<QuicLink> linksById = new LongObjectHashMap<>();
    private long partialBytes;

    @Nullable
    QuicLink find(long id) {
        return linksById.get(id);
    }

    void add(QuicLink link) {
        linksById.put(link.getId(), link);
    }

    void remove(QuicLink link) {
        linksById.remove(link.getId());
    }

    /** A copy, so that the caller may close links. */
    List<QuicLink> getLinks() {
        return List.copyOf(linksById.values());
    }

    int countLinks(Predicate<QuicLink> filter) {
        return (int) linksById.values().stream().filter(filter).count();
    }

    boolean canDial() {
        return countLinks(link -> !link.isInbound()) < MAX_OUTBOUND_LINKS;
    }

    boolean canAccept(InetSocketAddress address) {
        return countLinks(QuicLink::isInbound) < MAX_INBOUND_LINKS
                && countLinks(link -> link.isInbound() && !link.isOpen()) < MAX_INBOUND_HANDSHAKES
                && countLinks(link ->
                                link.isInbound() && link.getRemoteAddress().equals(address))
                        < MAX_INBOUND_LINKS_PER_PEER;
    }

    boolean canAccept(Member member) {
        return member.role() == Role.READER
                || countLinks(link -> link.isInbound()
                                && link.isOpen()
                                && link.getRemoteMember().equals(member))
                        < MAX_INBOUND_LINKS_PER_PEER;
    }

    /** Past the limit, the link that holds the most incomplete messages is closed, so that the others are unaffected. */
    void addPartialBytes(long deltaBytes) {
        partialBytes += deltaBytes;
        if (deltaBytes > 0 && partialBytes > MAX_PARTIAL_MESSAGE_BYTES) {
            Collections.max(linksById.values(), Comparator.comparingLong(QuicLink::getPartialBytes))
                    .fail("incomplete messages exceed MAX_PARTIAL_MESSAGE_BYTES");
        }
    }
}
