package org.zinder.zircon.node.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.util.concurrent.ThreadFactory;

/** Creates event loops for {@link QuicTransport}: epoll on Linux, NIO elsewhere. */
public final class EventLoops {
    private EventLoops() {}

    public static EventLoopGroup createGroup(int threadCount, ThreadFactory threadFactory) {
        return new MultiThreadIoEventLoopGroup(threadCount, threadFactory, createIoHandlerFactory());
    }

    static IoHandlerFactory createIoHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    static Class<? extends DatagramChannel> getDatagramChannelType(EventLoop eventLoop) {
        boolean isEpoll = eventLoop instanceof IoEventLoop ioEventLoop && ioEventLoop.isIoType(EpollIoHandler.class);
        return isEpoll ? EpollDatagramChannel.class : NioDatagramChannel.class;
    }
}
