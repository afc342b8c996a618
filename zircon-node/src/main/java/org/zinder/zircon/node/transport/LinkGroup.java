package org.zinder.zircon.node.transport;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import org.zinder.zircon.core.model.TrafficSource;
import org.zinder.zircon.core.support.TokenBucket;

/** What the links of one {@link TrafficSource} share, so that more links give it no more of this node. */
final class LinkGroup {
    /** Twice a link's rate, so that one reader cannot throttle the others behind its NAT. */
    static final int MAX_MESSAGES_PER_SECOND = 2 * QuicLink.MAX_MESSAGES_PER_SECOND;

    final TrafficSource source;
    final TokenBucket messageBudget =
            new TokenBucket(System::nanoTime, MAX_MESSAGES_PER_SECOND, MAX_MESSAGES_PER_SECOND);

    long queuedBytes;

    private final Map<Priority, ArrayDeque<SendQueue>> scheduledQueues = new EnumMap<>(Priority.class);

    LinkGroup(TrafficSource source) {
        this.source = source;
    }

    /** The queues that wait in the {@link Rotation} of {@code priority}, in the order of their turns. */
    ArrayDeque<SendQueue> getScheduledQueues(Priority priority) {
        return scheduledQueues.computeIfAbsent(priority, unused -> new ArrayDeque<>(1));
    }
}
