package org.zinder.zircon.node.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollDatagramChannel;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a node's UDP socket. */
final class UdpSockets {
    private static final Logger LOGGER = LoggerFactory.getLogger(UdpSockets.class);

    private static final int SEND_BUFFER_BYTES = 4 << 20;

    /** Small enough that one wakeup drains it, so that an overloaded node drops datagrams and never reads stale ones. */
    private static final int RECEIVE_BUFFER_BYTES = 1 << 20;

    private UdpSockets() {}

    /** The socket reads nothing until its auto-read option is set. */
    static Channel bind(EventLoop eventLoop, InetSocketAddress address) throws IOException {
        return bind(eventLoop, address, false);
    }

    /** With {@code reusesAddress}, the port may be that of another socket with {@code SO_REUSEADDR}. */
    static Channel bind(EventLoop eventLoop, InetSocketAddress address, boolean reusesAddress) throws IOException {
        ChannelFuture binding = new Bootstrap()
                .group(eventLoop)
                .channel(EventLoops.getDatagramChannelType(eventLoop))
                .option(ChannelOption.AUTO_READ, false)
                .option(ChannelOption.SO_REUSEADDR, reusesAddress)
                .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
                .option(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
                .option(ChannelOption.RECVBUF_ALLOCATOR, ReusedReadBuffer.FOR_SOCKETS)
                // The pacer bounds the backlog. A change of writability would make the codecs visit every link.
                .option(
                        ChannelOption.WRITE_BUFFER_WATER_MARK,
                        new WriteBufferWaterMark(SEND_BUFFER_BYTES, SEND_BUFFER_BYTES))
                .handler(new ChannelInboundHandlerAdapter())
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            BindException failure = new BindException("cannot listen on UDP address " + address.getHostString() + ":"
                    + address.getPort() + ": " + describeFailure(address, binding.cause()));
            failure.initCause(binding.cause());
            throw failure;
        }
        if (binding.channel() instanceof EpollDatagramChannel socket
                && EpollDatagramChannel.isSegmentedDatagramPacketSupported()) {
            enableOffloads(socket);
        }
        return binding.channel();
    }

    private static void enableOffloads(EpollDatagramChannel socket) {
        socket.pipeline().addLast(new DatagramCoalescer());
        try {
            socket.config().setUdpGro(true);
        } catch (ChannelException e) {
            LOGGER.debug("UDP_GRO is unavailable, as before Linux 5.0", e);
        }
    }

    private static String describeFailure(InetSocketAddress address, Throwable cause) {
        return address.isUnresolved() ? "the host name does not resolve" : String.valueOf(cause.getMessage());
    }
}
