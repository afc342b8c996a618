package org.zinder.zircon.node.transport;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Delivers every datagram, in order, among the nodes of one event loop. A socket's buffer can overflow instead. */
@ChannelHandler.Sharable
final class LosslessPath extends ChannelOutboundHandlerAdapter {
    private final Map<SocketAddress, ChannelHandlerContext> contextsByAddress = new HashMap<>();

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        contextsByAddress.put(context.channel().localAddress(), context);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        DatagramPacket sent = (DatagramPacket) message;
        ChannelHandlerContext recipient = Objects.requireNonNull(contextsByAddress.get(sent.recipient()));
        // The recipient decrypts in place, and the sender may send the same buffer twice.
        DatagramPacket received = new DatagramPacket(
                context.alloc().directBuffer().writeBytes(sent.content().slice()), sent.recipient(), (InetSocketAddress)
                        context.channel().localAddress());
        sent.release();
        promise.trySuccess();
        context.executor().execute(() -> {
            recipient.fireChannelRead(received);
            recipient.fireChannelReadComplete();
        });
    }
}
