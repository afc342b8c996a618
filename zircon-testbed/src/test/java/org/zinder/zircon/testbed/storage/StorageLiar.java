package org.zinder.zircon.testbed.storage;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.testbed.protocol.InterceptingTransport;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/** Replaces a node's answers to storage queries, which makes an otherwise honest node a liar. */
final class StorageLiar implements InterceptingTransport.Interceptor {
    private final BiFunction<StorageQuery, Answer, Answer> lie;
    private final Map<Integer, StorageQuery> queriesById = new HashMap<>();

    private StorageLiar(BiFunction<StorageQuery, Answer, Answer> lie) {
        this.lie = lie;
    }

    /** Restarts {@code node} as a liar. {@code lie} maps a query and its honest answer to the answer that is sent. */
    static void install(SimulatedNode node, BiFunction<StorageQuery, Answer, Answer> lie) {
        InterceptingTransport.install(node, _ -> new StorageLiar(lie), UnaryOperator.identity());
    }

    @Override
    public Message replaceOutbound(Message message) {
        return message instanceof Message.Response(int requestId, Answer answer)
                        && queriesById.remove(requestId) instanceof StorageQuery query
                ? new Message.Response(requestId, lie.apply(query, answer))
                : message;
    }

    @Override
    public void observeInbound(Message message) {
        if (message instanceof Message.Request(int requestId, StorageQuery query)) {
            queriesById.put(requestId, query);
        }
    }
}
