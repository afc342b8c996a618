package org.zinder.zircon.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.node.transport.TestNetwork.createFrame;
import static org.zinder.zircon.node.transport.TestNetwork.take;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DatagramPacket;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.node.transport.TestNetwork.LinkEnd;
import org.zinder.zircon.node.transport.TestNetwork.Node;

class ParityPolicyTest {
    @Test
    void spentBudgetRecoversAtItsRate() {
        AtomicLong clockNanos = new AtomicLong();
        ParityPolicy policy = new ParityPolicy(clockNanos::get);
        policy.setLimited(true);
        policy.recordParity(ParityPolicy.BURST_BYTES + 2 * ParityPolicy.BYTES_PER_SECOND);

        clockNanos.set(TimeUnit.SECONDS.toNanos(1));
        assertThat(policy.hasBudget()).isFalse();
        clockNanos.set(TimeUnit.SECONDS.toNanos(3));
        assertThat(policy.hasBudget()).isTrue();
    }

    @Test
    void sustainedTransferToSlowPeerSendsTheBurstOfParityAndThenOnlyItsRate() throws Exception {
        long startNanos = System.nanoTime();
        long parityBytes = measureParityBytes(true);

        long refillSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos) + 2;
        assertThat(parityBytes)
                .isBetween(
                        ParityPolicy.BURST_BYTES / 2L,
                        ParityPolicy.BURST_BYTES + refillSeconds * ParityPolicy.BYTES_PER_SECOND);
    }

    @Test
    void sustainedTransferToFastPeerKeepsItsParity() throws Exception {
        assertThat(measureParityBytes(false)).isGreaterThan(ParityPolicy.BURST_BYTES * 3L / 2);
    }

    /** Sends 400 chunks on one link. */
    private static long measureParityBytes(boolean isRemoteSlow) throws Exception {
        AtomicLong parityBytes = new AtomicLong();
        DatagramFilter counter = new DatagramFilter(datagram -> {
            parityBytes.addAndGet(ParityGroup.isParity(datagram) ? datagram.readableBytes() : 0);
            return true;
        });
        try (TestNetwork network = new TestNetwork()) {
            Node receiver = network.startNode(counter);
            LinkEnd local = network.connect(network.startNode(new InboundDelay()), receiver);
            LinkEnd remote = take(receiver.accepted());
            network.run(() -> local.link.setRemoteSlow(isRemoteSlow));
            // The parity of the handshake precedes the budget.
            parityBytes.set(0);
            List<Message> batch = Collections.nCopies(20, createFrame(1, 32_768));
            for (int round = 0; round < 20; round++) {
                network.send(local, TrafficClass.FETCH, batch);
                assertThat(remote.takeMessages(batch.size())).isEqualTo(batch);
            }
            return parityBytes.get();
        }
    }

    /** Makes a loopback link long enough to get parity. */
    private static final class InboundDelay extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            // The socket reuses its buffer.
            DatagramPacket packet = (DatagramPacket) message;
            DatagramPacket copy = packet.copy();
            packet.release();
            var unused = context.executor()
                    .schedule(() -> context.fireChannelRead(copy).fireChannelReadComplete(), 10, TimeUnit.MILLISECONDS);
        }
    }
}
