package org.zinder.zircon.testbed.protocol;

import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Cryptography;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.host.Transport;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/** Lets a test replace the messages that an otherwise honest node sends. Each link gets its own interceptor. */
public record InterceptingTransport(Transport delegate, Function<Link, Interceptor> interceptorFactory)
        implements Transport {
    public interface Interceptor {
        Message replaceOutbound(Message message);

        void observeInbound(Message message);
    }

    /** Restarts {@code node} with this transport. */
    public static void install(
            SimulatedNode node,
            Function<Link, Interceptor> interceptorFactory,
            UnaryOperator<Cryptography> cryptographyWrapper) {
        node.setHostWrapper(host -> new Host(
                host.scheduler(),
                host.random(),
                new InterceptingTransport(host.transport(), interceptorFactory),
                cryptographyWrapper.apply(host.cryptography()),
                host.chunkStore(),
                host.stateStore()));
        node.restart();
    }

    @Override
    public void listen(Consumer<Link> acceptor) {
        delegate.listen(link -> acceptor.accept(wrapLink(link)));
    }

    @Override
    public void dial(InetSocketAddress address, Consumer<@Nullable Link> callback) {
        delegate.dial(address, link -> callback.accept(link == null ? null : wrapLink(link)));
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

    private Link wrapLink(Link link) {
        return new InterceptedLink(link, interceptorFactory.apply(link));
    }

    private record InterceptedLink(Link delegate, Interceptor interceptor) implements Link {
        @Override
        public boolean send(Message message, TrafficClass trafficClass) {
            return delegate.send(interceptor.replaceOutbound(message), trafficClass);
        }

        @Override
        public void setListener(Listener listener) {
            delegate.setListener(new Listener() {
                @Override
                public void onMessage(Message message) {
                    interceptor.observeInbound(message);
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
