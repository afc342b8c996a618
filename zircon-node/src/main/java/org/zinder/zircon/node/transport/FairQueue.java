package org.zinder.zircon.node.transport;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.zinder.zircon.core.message.Message;

/** A queue of messages that serves tunnels in turn. All messages outside tunnels count as one more flow. */
final class FairQueue {
    private static final long DEFAULT_FLOW = -1;

    private final LinkedHashMap<Long, ArrayDeque<Message>> flows = new LinkedHashMap<>();
    private final boolean isOrdered;

    /** An ordered queue has one flow only. */
    FairQueue(boolean isOrdered) {
        this.isOrdered = isOrdered;
    }

    boolean isEmpty() {
        return flows.isEmpty();
    }

    void add(Message message) {
        flows.computeIfAbsent(getFlow(message), flow -> new ArrayDeque<>()).add(message);
    }

    Message remove() {
        Map.Entry<Long, ArrayDeque<Message>> flow = Objects.requireNonNull(flows.pollFirstEntry());
        Message message = flow.getValue().remove();
        if (!flow.getValue().isEmpty()) {
            flows.put(flow.getKey(), flow.getValue());
        }
        return message;
    }

    void clear() {
        flows.clear();
    }

    private long getFlow(Message message) {
        if (!isOrdered && message instanceof Message.TunnelFrame frame) {
            return Integer.toUnsignedLong(frame.tunnelId()) << 1 | (frame.towardExit() ? 1 : 0);
        }
        return DEFAULT_FLOW;
    }
}
