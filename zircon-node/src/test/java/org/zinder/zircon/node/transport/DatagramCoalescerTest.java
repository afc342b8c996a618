package org.zinder.zircon.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.unix.SegmentedDatagramPacket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DatagramCoalescerTest {
    private static final InetSocketAddress PEER = new InetSocketAddress(InetAddress.getLoopbackAddress(), 7001);
    private static final InetSocketAddress OTHER_PEER = new InetSocketAddress(InetAddress.getLoopbackAddress(), 7002);

    private final List<Integer> writeSizes = new ArrayList<>();
    private boolean rejectsSegments;
    private final EmbeddedChannel socket = new EmbeddedChannel(new Kernel(), new DatagramCoalescer());

    @Test
    void bufferEndsAfterAShorterDatagramAndBeforeALongerOne() {
        sendDatagrams(100, 100, 40, 40, 100);
        assertThat(writeSizes).containsExactly(240, 40, 100);
    }

    @Test
    void recipientsDoNotShareABuffer() {
        socket.writeOutbound(createPacket(100, PEER), createPacket(100, OTHER_PEER));
        assertThat(writeSizes).containsExactly(100, 100);
    }

    @Test
    void rejectedWriteCountsAsALossAndSuspendsSegmentation() {
        rejectsSegments = true;
        ChannelFuture write = socket.write(createPacket(100, PEER));
        sendDatagrams(100);
        assertThat(write.isSuccess()).isTrue();
        sendDatagrams(100, 100);
        assertThat(writeSizes).containsExactly(100, 100);

        rejectsSegments = false;
        socket.advanceTimeBy(DatagramCoalescer.SUSPENSION_NANOS, TimeUnit.NANOSECONDS);
        socket.runPendingTasks();
        sendDatagrams(100, 100);
        assertThat(writeSizes).containsExactly(100, 100, 200);
    }

    private void sendDatagrams(int... sizes) {
        for (int sizeBytes : sizes) {
            var unused = socket.write(createPacket(sizeBytes, PEER));
        }
        socket.flush();
    }

    private static DatagramPacket createPacket(int sizeBytes, InetSocketAddress recipient) {
        return new DatagramPacket(Unpooled.wrappedBuffer(new byte[sizeBytes]), recipient);
    }

    private final class Kernel extends ChannelOutboundHandlerAdapter {
        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            DatagramPacket packet = (DatagramPacket) message;
            if (rejectsSegments && packet instanceof SegmentedDatagramPacket) {
                promise.tryFailure(new IOException("EIO"));
            } else {
                writeSizes.add(packet.content().readableBytes());
                promise.trySuccess();
            }
            packet.release();
        }
    }
}
