package org.zinder.zircon.testbed.storage;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.host.Transport;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/** Replaces a node's answers to storage queries, which makes an otherwise honest node a liar. */
record LyingTransport(Transport delegate, BiFunction<StorageQuery, Answer, Answer> lie) implements Transport {
    /** Restarts {@code node} as a liar. {@code lie} maps a query and its honest answer to the answer that is sent. */
    static void install(SimulatedNode node, BiFunction<StorageQuery, Answer, Answer> lie) {
        node.setHostWrapper(host -> new Host(
                host.scheduler(),
                host.random(),
                new LyingTransport(host.transport(), lie),
                host.cryptography(),
                host.chunkStore(),
                host.stateStore()));
        node.restart();
    }

    @Override
    public void listen(Consumer<Link> acceptor) {
        delegate.listen(link -> acceptor.accept(new LyingLink(link, lie, new HashMap<>())));
    }

    @Override
    public void dial(InetSocketAddress address, Consumer<@Nullable Link> callback) {
        delegate.dial(
                address, link -> callback.accept(link == null ? null : new LyingLink(link, lie, new HashMap<>())));
    }

    @Override
    public void punchHole(InetSocketAddress address) {
        delegate.punchHole(address);
    }

    @Override
    public int countBackloggedLinks() {
        return delegate.countBackloggedLinks();
    }

    @Override
    public int getUplinkBytesPerSecond() {
        return delegate.getUplinkBytesPerSecond();
    }

    private record LyingLink(
            Link delegate, BiFunction<StorageQuery, Answer, Answer> lie, Map<Integer, StorageQuery> queriesById)
            implements Link {
        @Override
        public boolean send(Message message, TrafficClass trafficClass) {
            if (message instanceof Message.Response(int requestId, Answer answer)
                    && queriesById.remove(requestId) instanceof StorageQuery query) {
                return delegate.send(new Message.Response(requestId, lie.apply(query, answer)), trafficClass);
            }
            return delegate.send(message, trafficClass);
        }

        @Override
        public void setListener(Listener listener) {
            delegate.setListener(new Listener() {
                @Override
                public void onMessage(Message message) {
                    if (message instanceof Message.Request(int requestId, StorageQuery query)) {
                        queriesById.put(requestId, query);
                    }
                    listener.onMessage(message);
                }

                @Override
                public void onClosed() {
                    listener.onClosed();
                }
            });
        }

        @Override
        public Member getRemoteMember() {
            return delegate.getRemoteMember();
        }

        @Override
        public InetSocketAddress getRemoteAddress() {
            return delegate.getRemoteAddress();
        }

        @Override
        public long getRoundTripNanos() {
            return delegate.getRoundTripNanos();
        }

        @Override
        public long getQueuedBytes() {
            return delegate.getQueuedBytes();
        }

        @Override
        public void close() {
            delegate.close();
        }
    }
}
