package org.zinder.zircon.testbed.impairment;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link NetworkProfile} to the socket of one node. The sender applies its uplink. The receiver applies the
 * propagation delay, the loss, its NAT and its downlink. No header is added and no state is shared, so the nodes may be
 * in any process on any host, as long as they derive the same conditions from an address.
 */
public final class DatagramImpairment extends ChannelDuplexHandler {
    private static final int IPV4_AND_UDP_HEADER_BYTES = 28;

    private final NetworkProfile profile;
    private final NodeConditions conditions;
    private final Function<InetSocketAddress, NodeConditions> conditionsByAddress;
    private final Predicate<InetSocketAddress> isBlocked;
    private final Bottleneck uplink;
    private final Bottleneck downlink;
    private final LossModel loss;
    private final NatFilter nat;
    private @Nullable Stages stages;

    /**
     * Creates the handler for one socket.
     *
     * @param conditions this node's conditions
     * @param conditionsByAddress the conditions of the node at an address; called for each inbound datagram
     * @param isBlocked whether a peer is cut off; called for each datagram in both directions, on every profile
     * @param seed the seed of the losses
     */
    public DatagramImpairment(
            NetworkProfile profile,
            NodeConditions conditions,
            Function<InetSocketAddress, NodeConditions> conditionsByAddress,
            Predicate<InetSocketAddress> isBlocked,
            long seed) {
        this.profile = profile;
        this.conditions = conditions;
        this.conditionsByAddress = conditionsByAddress;
        this.isBlocked = isBlocked;
        this.uplink = new Bottleneck(conditions.uplinkBytesPerSecond());
        this.downlink = new Bottleneck(conditions.downlinkBytesPerSecond());
        this.loss = new LossModel(conditions, new SplittableRandom(seed));
        this.nat = new NatFilter(conditions.natKind());
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        if (profile == NetworkProfile.LOOPBACK) {
            return;
        }
        EventLoop eventLoop = context.channel().eventLoop();
        stages = new Stages(
                new DelayQueue<>(eventLoop, (packet, dueNanos) -> writeToSocket(context, packet), context::flush),
                new DelayQueue<>(eventLoop, this::enterDownlink, () -> {}),
                new DelayQueue<>(
                        eventLoop,
                        (packet, dueNanos) -> context.fireChannelRead(packet),
                        context::fireChannelReadComplete));
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        DatagramPacket packet = (DatagramPacket) message;
        if (isBlocked.test(packet.recipient())) {
            packet.release();
        } else if (stages == null) {
            var unused = context.write(packet, promise);
            return;
        } else {
            long nowNanos = context.executor().ticker().nanoTime();
            nat.recordOutbound(packet.recipient(), packet.content().readableBytes(), nowNanos);
            enterBottleneck(uplink, stages.uplinkQueue(), packet, nowNanos);
        }
        // A real socket completes a write later than the call, and Netty's QUIC codec relies on that.
        if (!promise.isVoid()) {
            context.executor().execute(promise::trySuccess);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        DatagramPacket packet = (DatagramPacket) message;
        InetSocketAddress sender = packet.sender();
        if (isBlocked.test(sender)) {
            packet.release();
            return;
        }
        if (stages == null) {
            context.fireChannelRead(packet);
            return;
        }
        if (loss.drawLoss(sender)) {
            packet.release();
            return;
        }
        long delayNanos = profile.getRoundTripNanos(conditions, conditionsByAddress.apply(sender)) / 2;
        stages.propagation().add(packet, context.executor().ticker().nanoTime() + delayNanos);
    }

    /** The last datagrams of a closing node have already left its socket, so they are not lost. */
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        if (stages != null) {
            stages.uplinkQueue().drain(packet -> writeToSocket(context, packet));
            context.flush();
        }
        var unused = context.close(promise);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (stages != null) {
            stages.uplinkQueue().drain(DatagramPacket::release);
            stages.propagation().drain(DatagramPacket::release);
            stages.downlinkQueue().drain(DatagramPacket::release);
        }
    }

    private void enterDownlink(DatagramPacket packet, long arrivalNanos) {
        InetSocketAddress sender = packet.sender();
        if (nat.admits(sender, conditionsByAddress.apply(sender).natKind(), arrivalNanos)) {
            enterBottleneck(downlink, Objects.requireNonNull(stages).downlinkQueue(), packet, arrivalNanos);
        } else {
            packet.release();
        }
    }

    private static void enterBottleneck(
            Bottleneck bottleneck, DelayQueue<DatagramPacket> queue, DatagramPacket packet, long nowNanos) {
        int wireBytes = packet.content().readableBytes() + IPV4_AND_UDP_HEADER_BYTES;
        long finishNanos =
                wireBytes > NodeConditions.MTU_BYTES ? Bottleneck.DROPPED : bottleneck.enqueue(wireBytes, nowNanos);
        if (finishNanos == Bottleneck.DROPPED) {
            packet.release();
        } else {
            queue.add(packet, finishNanos);
        }
    }

    private static void writeToSocket(ChannelHandlerContext context, DatagramPacket packet) {
        var unused = context.write(packet, context.voidPromise());
    }

    private record Stages(
            DelayQueue<DatagramPacket> uplinkQueue,
            DelayQueue<DatagramPacket> propagation,
            DelayQueue<DatagramPacket> downlinkQueue) {}
}
