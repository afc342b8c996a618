package org.zinder.zircon.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicConnectionCloseEvent;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Translates the events of a QUIC connection for its link, and handles its unreliable frames. */
final class ConnectionHandler extends SimpleChannelInboundHandler<ByteBuf> {
    private final QuicLink link;
    private final LinkContext linkContext;
    private final PacketTrain train = new PacketTrain();

    ConnectionHandler(QuicLink link, LinkContext linkContext) {
        super(ByteBuf.class);
        this.link = link;
        this.linkContext = linkContext;
    }

    /** A resumed TLS session skips the trust manager, so the certificate is verified here in any case. */
    @Override
    public void channelActive(ChannelHandlerContext context) {
        QuicChannel channel = (QuicChannel) context.channel();
        try {
            var session = Objects.requireNonNull(channel.sslEngine()).getSession();
            link.onAuthenticated(linkContext.trustManager().verify((X509Certificate) session.getPeerCertificates()[0]));
        } catch (CertificateException | SSLPeerUnverifiedException e) {
            link.fail("the peer's certificate is invalid");
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        link.chargeMessage();
        switch (DatagramFrame.decode(frame)) {
            case null -> {}
            case DatagramFrame.Keepalive() -> {}
            case DatagramFrame.Probe probe -> {
                WakeupCoalescer.getCurrent().suspend();
                train.recordProbe(
                                probe, System.nanoTime(), linkContext.monitor().getEventLoopLagNanos())
                        .ifPresent(bytesPerSecond -> link.sendFrame(new DatagramFrame.ProbeResult(bytesPerSecond)));
            }
            case DatagramFrame.ProbeResult(int bytesPerSecond) ->
                linkContext.estimator().recordResult(link, bytesPerSecond);
        }
    }

    /** Netty reports the peer's close at once, but closes the channel only after the draining period. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof QuicConnectionCloseEvent) {
            link.fail("the peer closed the link");
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        link.fail(cause.getClass().getName());
    }
}
