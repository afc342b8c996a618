package org.zinder.zircon.node.transport;

import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicConnectionPathStats;
import io.netty.handler.codec.quic.QuicConnectionStats;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.host.Transport;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.TrafficSource;
import org.zinder.zircon.core.support.TokenBucket;
import org.zinder.zircon.core.wire.Hello;
import org.zinder.zircon.core.wire.MessageCodec;

/** One QUIC connection, from the start of its handshake. It becomes a {@link Link} when the peer's hello arrives. */
final class QuicLink implements Link {
    static final int MAX_MESSAGES_PER_SECOND = 20_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(QuicLink.class);

    /** A link this short does not cross a home uplink, and a retransmission on it costs almost nothing. */
    private static final long MAX_LOCAL_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final long INITIAL_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long ROUND_TRIP_REFRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The flags, the connection id, the packet number and the authentication tag. */
    private static final int MIN_PACKET_OVERHEAD_BYTES = 1 + ConnectionIds.LENGTH_BYTES + 1 + 16;

    /** quiche widens a connection's receive window up to this size, which Netty cannot configure. */
    private static final int MAX_CONNECTION_WINDOW_BYTES = 24 << 20;

    private final LinkContext context;
    private final long id;
    private final Consumer<@Nullable Link> handshakeCallback;
    private final Future<?> handshakeTimeout;
    private final Liveness liveness = new Liveness(System.nanoTime());
    private final TokenBucket messageBudget =
            new TokenBucket(System::nanoTime, MAX_MESSAGES_PER_SECOND, MAX_MESSAGES_PER_SECOND);
    private final ParityPolicy parityPolicy = new ParityPolicy(System::nanoTime);
    private final ParityGroup sentGroup = new ParityGroup();
    private final ParityGroup receivedGroup = new ParityGroup();
    private final Map<Priority, SendQueue> sendQueues = new EnumMap<>(Priority.class);
    private InetSocketAddress remoteAddress;
    private Hello negotiatedProtocol = Hello.LOCAL;
    private State state = State.HANDSHAKING;
    private @Nullable QuicChannel channel;
    private @Nullable StreamPool streams;
    private @Nullable Member remoteMember;
    private @Nullable LinkGroup group;
    private @Nullable Listener listener;
    private long roundTripNanos = INITIAL_ROUND_TRIP_NANOS;
    private long roundTripRefreshNanos;
    private boolean isRoundTripStale;
    private boolean isLocal;
    private boolean isDuplicationRequested;
    private long partialBytes;
    private long deliveredBytes;

    /** {@code handshakeCallback} runs once: with this link, or with null within {@link Transport#DIAL_TIMEOUT}. */
    QuicLink(
            LinkContext context, long id, InetSocketAddress remoteAddress, Consumer<@Nullable Link> handshakeCallback) {
        this.context = context;
        this.id = id;
        this.remoteAddress = remoteAddress;
        this.handshakeCallback = handshakeCallback;
        this.handshakeTimeout = context.eventLoop()
                .schedule(
                        () -> fail("the handshake timed out"), Transport.DIAL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    }

    void attach(QuicChannel newChannel) {
        channel = newChannel;
        context.links().add(this);
        newChannel.attr(StreamReader.LINK).set(this);
        newChannel.pipeline().addLast(new ConnectionHandler(this, context));
        newChannel.closeFuture().addListener(closed -> {
            context.links().remove(this);
            fail("the connection closed");
        });
    }

    @Override
    public Member getRemoteMember() {
        return Objects.requireNonNull(remoteMember);
    }

    @Override
    public InetSocketAddress getRemoteAddress() {
        return remoteAddress;
    }

    @Override
    public Hello getNegotiatedProtocol() {
        return negotiatedProtocol;
    }

    @Override
    public long getRoundTripNanos() {
        return roundTripNanos;
    }

    @Override
    public long getQueuedBytes() {
        long queuedBytes = 0;
        for (SendQueue queue : sendQueues.values()) {
            queuedBytes += queue.getQueuedBytes();
        }
        return queuedBytes;
    }

    @Override
    public void setListener(Listener newListener) {
        listener = newListener;
    }

    @Override
    public void setRemoteSlow(boolean isSlow) {
        parityPolicy.setLimited(isSlow);
    }

    @Override
    public boolean send(Message message, TrafficClass trafficClass) {
        int sizeBytes = MessageCodec.getEncodedSize(message);
        if (!isOpen() || sizeBytes > MessageCodec.MAX_MESSAGE_BYTES) {
            return false;
        }
        return sendQueues
                .computeIfAbsent(Priority.of(trafficClass, sizeBytes), this::createSendQueue)
                .offer(message, sizeBytes);
    }

    @Override
    public void close() {
        listener = null;
        fail("this node closed the link");
    }

    /**
     * Closes the link and notifies its owner. Both happen in a later task: the caller may be inside a native call on
     * this connection, and the owner does not expect callbacks from within its own calls.
     */
    void fail(String reason) {
        if (state == State.CLOSED) {
            return;
        }

        LOGGER.debug("Closing a link in state {}: {}", state, reason);
        Runnable notification = isOpen() ? this::notifyClosed : () -> handshakeCallback.accept(null);
        addPartialBytes(-partialBytes);
        state = State.CLOSED;
        handshakeTimeout.cancel(false);
        sendQueues.values().forEach(SendQueue::clear);
        context.eventLoop().execute(() -> {
            closeChannel();
            notification.run();
        });
    }

    QuicChannel getChannel() {
        return Objects.requireNonNull(channel);
    }

    void closeChannel() {
        if (channel != null) {
            var unused = channel.close();
        }
    }

    void onAuthenticated(Member member) {
        TrafficSource source = TrafficSource.of(member, remoteAddress);
        if (isInbound() && !context.links().canAccept(source)) {
            fail("the member or the reader's address has its share of the inbound links");
        } else if (!isClosed()) {
            group = context.links().findOrCreateGroup(source);
            remoteMember = member;
            isDuplicationRequested = true;
            streams = new StreamPool(getChannel(), this);
        }
    }

    /** A dialer's handshake completes before the acceptor has checked its certificate. Only the hello confirms that. */
    void onHello(Hello remote) {
        Hello negotiated = Hello.LOCAL.negotiate(remote);
        if (negotiated == null) {
            fail("the peer's " + remote + " has no version in common with " + Hello.LOCAL);
        } else if (state == State.HANDSHAKING && streams != null) {
            negotiatedProtocol = negotiated;
            state = State.OPEN;
            handshakeTimeout.cancel(false);
            isRoundTripStale = true;
            refreshRoundTrip();
            handshakeCallback.accept(this);
        }
    }

    void onMessage(Message message) {
        chargeMessage();
        if (!isOpen() || listener == null) {
            return;
        }
        try {
            listener.onMessage(message);
        } catch (RuntimeException | AssertionError | StackOverflowError failure) {
            context.failures().recordFailure("Message handler", failure);
        }
    }

    void chargeMessage() {
        messageBudget.consume(1);
        if (group != null) {
            group.messageBudget.consume(1);
        }
    }

    /** Returns false if the peer exceeds its message rate. Dropping its datagrams then makes QUIC slow it down. */
    boolean recordDatagram() {
        long nowNanos = System.nanoTime();
        liveness.recordReceive(nowNanos);
        isRoundTripStale = true;
        return messageBudget.getTokens() >= 0 && (group == null || group.messageBudget.getTokens() >= 0);
    }

    void recordWrite() {
        long nowNanos = System.nanoTime();
        liveness.recordSend(nowNanos);

        if (nowNanos - roundTripRefreshNanos > ROUND_TRIP_REFRESH_NANOS) {
            refreshRoundTrip();
        }
    }

    void sendKeepalive() {
        sendFrame(new DatagramFrame.Keepalive());
    }

    void sendFrame(DatagramFrame frame) {
        sendFrames(List.of(frame));
    }

    void sendFrames(List<DatagramFrame> frames) {
        if (isOpen() && channel != null) {
            recordWrite();
            for (DatagramFrame frame : frames) {
                var unused = channel.write(frame.encode(channel.alloc()));
            }
            channel.flush();
        }
    }

    /** Copies QUIC's estimate, which costs a native call, if a datagram has arrived since the last copy. */
    void refreshRoundTrip() {
        if (!isRoundTripStale || !isOpen() || channel == null) {
            return;
        }
        isRoundTripStale = false;
        roundTripRefreshNanos = System.nanoTime();
        QuicConnectionPathStats path = channel.collectPathStats(0).getNow();
        if (path == null) {
            return;
        }
        if (!path.active()) {
            // quiche never retransmits all that it sent on the original path, so streams would stall on an open link.
            // The scheduler may be the caller, and closing clears its queues.
            context.eventLoop().execute(() -> fail("the peer's address changed"));
            return;
        }
        roundTripNanos = path.rtt();
        isLocal |= roundTripNanos < MAX_LOCAL_ROUND_TRIP_NANOS;
    }

    void addPartialBytes(long deltaBytes) {
        if (!isClosed()) {
            partialBytes += deltaBytes;
            deliveredBytes -= Math.min(0, deltaBytes);
            context.links().addPartialBytes(deltaBytes);
        }
    }

    boolean hasUnfinishedMessage() {
        for (SendQueue queue : sendQueues.values()) {
            if (queue.hasUnfinishedBatch()) {
                return true;
            }
        }
        return false;
    }

    boolean isDuplicationRequested() {
        return isDuplicationRequested || state == State.HANDSHAKING;
    }

    /** Small datagrams are sent twice until the next flush. */
    void requestDuplication() {
        isDuplicationRequested = true;
    }

    void clearDuplicationRequest() {
        isDuplicationRequested = false;
    }

    void setRemoteAddress(InetSocketAddress resolvedAddress) {
        remoteAddress = resolvedAddress;
    }

    long getNodeBacklogBytes() {
        return context.scheduler().getBacklogBytes();
    }

    /** Requires an authenticated link. */
    LinkGroup getGroup() {
        return Objects.requireNonNull(group);
    }

    boolean hasSource(TrafficSource source) {
        return group != null && group.source.equals(source);
    }

    /** Counts the packets that QUIC has authenticated. This costs a native call. */
    long countReceivedPackets() {
        return getChannel().collectStats().getNow() instanceof QuicConnectionStats statistics ? statistics.recv() : 0;
    }

    /**
     * An upper bound of the stream data that QUIC holds behind a missing packet. Acknowledgements and frame headers
     * count too, because Netty reports no buffer sizes.
     */
    long estimateBufferedBytes() {
        QuicConnectionStats statistics = getChannel().collectStats().getNow();
        return statistics == null
                ? 0
                : Math.clamp(
                        statistics.recvBytes() - statistics.recv() * MIN_PACKET_OVERHEAD_BYTES - deliveredBytes,
                        0,
                        MAX_CONNECTION_WINDOW_BYTES);
    }

    long getId() {
        return id;
    }

    long getPartialBytes() {
        return partialBytes;
    }

    Liveness getLiveness() {
        return liveness;
    }

    ParityPolicy getParityPolicy() {
        return parityPolicy;
    }

    ParityGroup getSentGroup() {
        return sentGroup;
    }

    ParityGroup getReceivedGroup() {
        return receivedGroup;
    }

    boolean isInbound() {
        return !ConnectionIds.isDialer(id);
    }

    boolean isAwaitingCertificate() {
        return state == State.HANDSHAKING && remoteMember == null;
    }

    boolean isOpen() {
        return state == State.OPEN;
    }

    boolean isClosed() {
        return state == State.CLOSED;
    }

    boolean isLocal() {
        return isLocal;
    }

    private SendQueue createSendQueue(Priority priority) {
        return new SendQueue(this, priority, Objects.requireNonNull(streams), context.scheduler());
    }

    private void notifyClosed() {
        if (listener != null) {
            listener.onClosed();
        }
    }

    private enum State {
        HANDSHAKING,
        OPEN,
        CLOSED
    }
}
