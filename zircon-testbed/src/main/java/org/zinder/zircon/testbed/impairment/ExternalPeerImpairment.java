package org.zinder.zircon.testbed.impairment;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies the receiver's part of {@link DatagramImpairment} at the sender, for peers that run without that handler, such
 * as {@code zircon get --invite}. Senders share no state, so the peer's downlink limits each of them and not their sum,
 * and it has no NAT. This handler belongs between the socket and {@link DatagramImpairment}.
 */
public final class ExternalPeerImpairment extends ChannelOutboundHandlerAdapter {
    private static final int MAX_CACHED_PATHS = 256;

    private final NetworkProfile profile;
    private final NodeConditions conditions;
    private final Function<InetSocketAddress, Optional<NodeConditions>> externalConditionsByAddress;
    private final SplittableRandom random;
    private final SequencedMap<InetSocketAddress, PeerPath> paths = new LinkedHashMap<>(16, 0.75f, true);
    private @Nullable DelayQueue<DatagramPacket> propagation;

    private record PeerPath(Bottleneck bottleneck, long delayNanos, LossModel loss) {}

    /** {@code externalConditionsByAddress} returns empty for a peer that impairs its own socket. */
    public ExternalPeerImpairment(
            NetworkProfile profile,
            NodeConditions conditions,
            Function<InetSocketAddress, Optional<NodeConditions>> externalConditionsByAddress,
            long seed) {
        this.profile = profile;
        this.conditions = conditions;
        this.externalConditionsByAddress = externalConditionsByAddress;
        this.random = new SplittableRandom(seed);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        if (profile != NetworkProfile.LOOPBACK) {
            propagation = new DelayQueue<>(
                    context.channel().eventLoop(),
                    (packet, _) -> DatagramImpairment.writeToSocket(context, packet),
                    context::flush);
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        DatagramPacket packet = (DatagramPacket) message;
        if (propagation == null
                || !(externalConditionsByAddress.apply(packet.recipient()).orElse(null)
                        instanceof NodeConditions remote)) {
            var _ = context.write(packet, promise);
            return;
        }
        PeerPath path = paths.computeIfAbsent(packet.recipient(), _ -> createPath(remote));
        if (paths.size() > MAX_CACHED_PATHS) {
            paths.pollFirstEntry();
        }
        long sentNanos = path.bottleneck()
                .enqueue(
                        DatagramImpairment.getWireBytes(packet),
                        context.executor().ticker().nanoTime());
        if (sentNanos == Bottleneck.DROPPED || path.loss().drawLoss(packet.recipient())) {
            packet.release();
        } else {
            propagation.add(packet, sentNanos + path.delayNanos());
        }
        if (!promise.isVoid()) {
            context.executor().execute(promise::trySuccess);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (propagation != null) {
            propagation.drain(DatagramPacket::release);
        }
    }

    private PeerPath createPath(NodeConditions remote) {
        long bytesPerSecond = Math.min(conditions.uplinkBytesPerSecond(), remote.downlinkBytesPerSecond());
        return new PeerPath(
                new Bottleneck(bytesPerSecond, DatagramImpairment.MAX_SPACING_DELAY),
                profile.getRoundTripNanos(conditions, remote) / 2,
                new LossModel(remote, random));
    }
}
