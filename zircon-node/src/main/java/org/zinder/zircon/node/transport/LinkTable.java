package org.zinder.zircon.node.transport;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.TrafficSource;

/** The links of a node, handshakes included, by connection id. It enforces the limits on what peers can occupy. */
final class LinkTable {
    static final int MAX_INBOUND_LINKS = 1024;
    static final int MAX_OUTBOUND_LINKS = 1024;
    static final int MAX_INBOUND_HANDSHAKES = 256;

    /** Applies to one socket address and to one member other than a reader. */
    static final int MAX_INBOUND_LINKS_PER_PEER = 64;

    static final int MAX_PARTIAL_MESSAGE_BYTES = 16 << 20;

    /** Closing a link with less buffered data than this frees too little to be worth the tunnels on it. */
    private static final int MIN_RELEASED_BUFFER_BYTES = 64 << 10;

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

    /** One IP address gets fewer handshakes than remain free. */
    boolean canAccept(InetSocketAddress address) {
        TrafficSource host = TrafficSource.of(address);
        Predicate<QuicLink> isHandshake = link -> link.isInbound() && !link.isOpen();
        return countLinks(QuicLink::isInbound) < MAX_INBOUND_LINKS
                && countLinks(isHandshake.and(link ->
                                TrafficSource.of(link.getRemoteAddress()).equals(host)))
                        < MAX_INBOUND_HANDSHAKES - countLinks(isHandshake)
                && countLinks(link ->
                                link.isInbound() && link.getRemoteAddress().equals(address))
                        < MAX_INBOUND_LINKS_PER_PEER;
    }

    /** The readers of one IP address get fewer links than remain free, which leaves half of them to other hosts. */
    boolean canAccept(TrafficSource source) {
        return countLinks(link -> link.isInbound() && link.hasSource(source))
                < (source.isAddress()
                        ? MAX_INBOUND_LINKS + 1 - countLinks(QuicLink::isInbound)
                        : MAX_INBOUND_LINKS_PER_PEER);
    }

    LinkGroup findOrCreateGroup(TrafficSource source) {
        return linksById.values().stream()
                .filter(link -> link.hasSource(source))
                .findAny()
                .map(QuicLink::getGroup)
                .orElseGet(() -> new LinkGroup(source));
    }

    /** Closes links until their estimated buffers add up to {@code targetBytes}, the group with the most first. */
    void releaseReceiveBuffers(long targetBytes) {
        Map<QuicLink, Long> bytesByLink = new HashMap<>();
        Map<LinkGroup, Long> bytesByGroup = new HashMap<>();
        for (QuicLink link : linksById.values()) {
            long bufferedBytes = link.isOpen() ? link.estimateBufferedBytes() : 0;
            if (bufferedBytes >= MIN_RELEASED_BUFFER_BYTES) {
                bytesByLink.put(link, bufferedBytes);
                bytesByGroup.merge(link.getGroup(), bufferedBytes, Long::sum);
            }
        }
        List<QuicLink> candidates = new ArrayList<>(bytesByLink.keySet());
        candidates.sort(Comparator.<QuicLink>comparingLong(link -> bytesByGroup.getOrDefault(link.getGroup(), 0L))
                .thenComparingLong(link -> bytesByLink.getOrDefault(link, 0L)));
        for (long releasedBytes = 0; releasedBytes < targetBytes && !candidates.isEmpty(); ) {
            QuicLink link = candidates.removeLast();
            releasedBytes += bytesByLink.getOrDefault(link, 0L);
            link.fail("the process exceeds its limit of native memory");
        }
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
