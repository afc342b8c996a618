package org.zinder.zircon.testbed.storage;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.testbed.audit.HostTap;
import org.zinder.zircon.testbed.audit.Interceptor;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/** Replaces a node's answers to storage queries, which makes an otherwise honest node a liar. */
final class ByzantineStorageNode implements Interceptor {
    private final BiFunction<StorageQuery, Answer, Answer> lie;
    private final Map<RequestKey, StorageQuery> openQueries = new HashMap<>();

    private record RequestKey(Link link, int requestId) {}

    private ByzantineStorageNode(BiFunction<StorageQuery, Answer, Answer> lie) {
        this.lie = lie;
    }

    /** Restarts {@code node} as a liar. {@code lie} maps a query and its honest answer to the answer that is sent. */
    static void install(SimulatedNode node, BiFunction<StorageQuery, Answer, Answer> lie) {
        node.setHostWrapper(host -> HostTap.wrapHost(host, new ByzantineStorageNode(lie)));
        node.restart();
    }

    @Override
    public Message onSend(Link link, Message message) {
        return message instanceof Message.Response(int requestId, Answer answer)
                        && openQueries.remove(new RequestKey(link, requestId)) instanceof StorageQuery query
                ? new Message.Response(requestId, lie.apply(query, answer))
                : message;
    }

    @Override
    public void onReceive(Link link, Message message, Link.Listener protocol) {
        if (message instanceof Message.Request(int requestId, StorageQuery query)) {
            openQueries.put(new RequestKey(link, requestId), query);
        }
        protocol.onMessage(message);
    }
}
