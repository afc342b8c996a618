package org.zinder.zircon.testbed.impairment;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.node.identity.Authority;
import org.zinder.zircon.node.transport.EventLoops;
import org.zinder.zircon.node.transport.QuicTransport;
import org.zinder.zircon.node.transport.TransportOptions;

/** Bare transports on loopback, 100 ms apart, for measuring links without the protocol above them. */
final class ImpairedNetwork implements AutoCloseable {
    /** Two nodes of one site have a round trip of 40 ms, and each adds this. */
    private static final long EXTRA_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private final NetworkProfile profile;
    private final EventLoopGroup group;
    private final Authority authority =
            Authority.createInMemory(List.of(InetSocketAddress.createUnresolved("localhost", 1)), 12);
    private final Map<InetSocketAddress, NodeConditions> conditionsByAddress = new ConcurrentHashMap<>();
    private final List<QuicTransport> transports = new ArrayList<>();

    ImpairedNetwork(NetworkProfile profile, int threadCount) {
        this.profile = profile;
        this.group = EventLoops.createGroup(threadCount, new DefaultThreadFactory("impaired"));
    }

    static NodeConditions createConditions(
            double uplinkMegabits, double downlinkMegabits, double lossRate, double burstLength, NatKind natKind) {
        return new NodeConditions(
                0,
                EXTRA_ROUND_TRIP_NANOS,
                (long) (uplinkMegabits * 125_000),
                (long) (downlinkMegabits * 125_000),
                lossRate,
                burstLength,
                natKind);
    }

    static NodeConditions withRoundTrip(NodeConditions conditions, Duration roundTrip) {
        long addedNanos = roundTrip.toNanos() - NetworkProfile.REFERENCE.getRoundTripNanos(conditions, conditions);
        return new NodeConditions(
                0,
                EXTRA_ROUND_TRIP_NANOS + addedNanos / 2,
                conditions.uplinkBytesPerSecond(),
                conditions.downlinkBytesPerSecond(),
                conditions.lossRate(),
                conditions.meanLossBurstLength(),
                conditions.natKind());
    }

    /** {@code receiver} gets the messages of all inbound links, on the node's event loop. */
    Node startNode(NodeConditions conditions, Consumer<Message> receiver) throws IOException {
        EventLoop eventLoop = group.next();
        DatagramImpairment impairment = new DatagramImpairment(
                profile,
                conditions,
                address -> conditionsByAddress.getOrDefault(address, conditions),
                address -> false,
                ThreadLocalRandom.current().nextLong());
        QuicTransport transport = QuicTransport.bind(
                eventLoop,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                authority.mintInvite(Role.VOLUNTEER).getCredentials(),
                TransportOptions.DEFAULTS.withDatagramHandlers(List.of(impairment)));
        conditionsByAddress.put(transport.getLocalAddress(), conditions);
        transports.add(transport);
        eventLoop
                .submit(() -> transport.listen(link -> link.setListener(new Receiver(receiver))))
                .syncUninterruptibly();
        return new Node(transport, eventLoop);
    }

    @Override
    public void close() {
        transports.forEach(QuicTransport::close);
        group.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    record Node(QuicTransport transport, EventLoop eventLoop) {
        /** Blocks until the dial ends. The result sends a fetch message from any thread. */
        Optional<Consumer<Message>> dial(Node acceptor) {
            CompletableFuture<Optional<Link>> result = new CompletableFuture<>();
            eventLoop.execute(() -> transport.dial(
                    acceptor.transport().getLocalAddress(), link -> result.complete(Optional.ofNullable(link))));
            return result.join()
                    .map(link -> message -> eventLoop.execute(() -> link.send(message, TrafficClass.FETCH)));
        }
    }

    private record Receiver(Consumer<Message> consumer) implements Link.Listener {
        @Override
        public void onMessage(Message message) {
            consumer.accept(message);
        }

        @Override
        public void onClosed() {}
    }
}
