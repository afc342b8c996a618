package org.zinder.zircon.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.quic.QuicStreamChannel;
import io.netty.util.AttributeKey;
import java.nio.ByteBuffer;
import org.zinder.zircon.core.wire.Hello;
import org.zinder.zircon.core.wire.MalformedMessageException;
import org.zinder.zircon.core.wire.MessageCodec;

/** Delivers the frames of one inbound stream to its link. A stream lasts as long as the link. */
final class StreamReader extends SimpleChannelInboundHandler<ByteBuf> implements FrameDecoder.Listener {
    static final AttributeKey<QuicLink> LINK = AttributeKey.valueOf(StreamReader.class, "link");

    static final ChannelHandler INITIALIZER = new ChannelInitializer<QuicStreamChannel>() {
        @Override
        protected void initChannel(QuicStreamChannel stream) {
            stream.config().setRecvByteBufAllocator(ReusedReadBuffer.FOR_STREAMS);
            stream.pipeline()
                    .addLast(new StreamReader(stream.parent().attr(LINK).get()));
            // After a new stream, Netty reads no stream of the connection until it is asked to.
            stream.parent().read();
        }
    };

    private final QuicLink link;
    private final FrameDecoder decoder = new FrameDecoder(this);
    private boolean hasReadHello;

    private StreamReader(QuicLink link) {
        super(ByteBuf.class);
        this.link = link;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        if (!link.isClosed()) {
            decoder.decode(input);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        link.fail("the peer ended a stream");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        link.fail(
                cause instanceof MalformedMessageException
                        ? cause.toString()
                        : cause.getClass().getName());
    }

    @Override
    public void onFrameStart(int lengthBytes) {
        link.addPartialBytes(lengthBytes);
    }

    @Override
    public void onFrame(ByteBuffer frame) {
        link.addPartialBytes(-frame.capacity());
        if (hasReadHello) {
            link.onMessage(MessageCodec.decode(frame));
        } else {
            hasReadHello = true;
            link.onHello(Hello.decode(frame));
        }
    }
}
