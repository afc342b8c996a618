package org.zinder.zircon.testbed.impairment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs on a frozen clock, so the result does not depend on the machine's speed. */
class DatagramImpairmentTest {
    private static final InetSocketAddress PEER = new InetSocketAddress(InetAddress.getLoopbackAddress(), 7001);

    /** With its headers, a datagram takes 10 ms on the uplink of 1 Mbit/s. */
    private static final int PAYLOAD_BYTES = 1250 - 28;

    private final AtomicBoolean isBlocked = new AtomicBoolean();

    @Test
    void inboundDatagramIsDelayedByHalfTheRoundTrip() {
        EmbeddedChannel socket = createSocket(NetworkProfile.REFERENCE, NatKind.NONE, NatKind.NONE);
        socket.writeInbound(createPacket(10));
        advance(socket, 49);
        assertThat(socket.inboundMessages()).isEmpty();
        advance(socket, 2);
        assertThat(socket.inboundMessages()).hasSize(1);
    }

    @Test
    void senderDelaysAndSpacesTheDatagramsOfAnExternalPeerOnly() {
        NodeConditions conditions = ImpairedNetwork.createConditions(1, 100, 0, 1, NatKind.NONE);
        EmbeddedChannel socket = new EmbeddedChannel(new ExternalPeerImpairment(
                NetworkProfile.REFERENCE,
                conditions,
                address -> Optional.of(conditions).filter(_ -> address.equals(PEER)),
                1));
        socket.freezeTime();
        IntStream.range(0, 5).forEach(_ -> socket.writeOutbound(createPacket(PAYLOAD_BYTES)));
        socket.writeOutbound(
                new DatagramPacket(Unpooled.wrappedBuffer(new byte[1]), new InetSocketAddress(PEER.getAddress(), 1)));

        advance(socket, 55);
        assertThat(socket.outboundMessages()).hasSize(1);
        advance(socket, 30);
        assertThat(socket.outboundMessages()).hasSize(1 + 3);
    }

    @Test
    void uplinkSerializesAndDropsPastItsQueue() {
        EmbeddedChannel socket = createSocket(NetworkProfile.REFERENCE, NatKind.NONE, NatKind.NONE);
        IntStream.range(0, 30).forEach(index -> socket.writeOutbound(createPacket(PAYLOAD_BYTES)));
        EmbeddedChannel receiver = createSocket(NetworkProfile.REFERENCE, NatKind.NONE, NatKind.NONE);
        receiver.writeInbound(socket.outboundMessages().toArray());
        advance(receiver, 50 + 55);
        assertThat(receiver.inboundMessages()).hasSize(5);
        advance(socket, 500);
        advance(receiver, 500);
        assertThat(socket.outboundMessages()).hasSize(10);
        assertThat(receiver.inboundMessages()).hasSize(10);
    }

    @Test
    void recipientsShareTheUplink() {
        EmbeddedChannel socket = createSocket(NetworkProfile.REFERENCE, NatKind.NONE, NatKind.NONE);
        IntStream.range(0, 5).forEach(index -> socket.writeOutbound(createPacket(PAYLOAD_BYTES)));
        InetSocketAddress otherPeer = new InetSocketAddress(PEER.getAddress(), PEER.getPort() + 1);
        socket.writeOutbound(new DatagramPacket(Unpooled.wrappedBuffer(new byte[1]), otherPeer));
        advance(socket, 49);
        assertThat(socket.outboundMessages()).hasSize(5);
        advance(socket, 2);
        assertThat(socket.outboundMessages()).hasSize(6);
    }

    @Test
    void partitionAppliesInBothDirectionsOnLoopback() {
        EmbeddedChannel socket = createSocket(NetworkProfile.LOOPBACK, NatKind.NONE, NatKind.NONE);
        isBlocked.set(true);
        assertThat(socket.writeInbound(createPacket(1))).isFalse();
        assertThat(socket.writeOutbound(createPacket(1))).isFalse();
        isBlocked.set(false);
        assertThat(socket.writeInbound(createPacket(1))).isTrue();
        assertThat(socket.writeOutbound(createPacket(1))).isTrue();
    }

    @Test
    void portRestrictedNatAdmitsAPunchedPeerUntilTheMappingExpires() {
        EmbeddedChannel socket = createSocket(NetworkProfile.MIXED, NatKind.PORT_RESTRICTED, NatKind.PORT_RESTRICTED);
        assertThat(isAdmitted(socket)).isFalse();
        socket.writeOutbound(createPacket(4));
        assertThat(isAdmitted(socket)).isTrue();
        advance(socket, NatKind.MAPPING_TIMEOUT.toMillis());
        assertThat(isAdmitted(socket)).isFalse();
    }

    @Test
    void symmetricNatCanDialButNotPunch() {
        EmbeddedChannel socket = createSocket(NetworkProfile.MIXED, NatKind.SYMMETRIC, NatKind.NONE);
        socket.writeOutbound(createPacket(4));
        assertThat(isAdmitted(socket)).isFalse();
        socket.writeOutbound(createPacket(1200));
        assertThat(isAdmitted(socket)).isTrue();
    }

    @Test
    void burstLossHasTheConfiguredRateAndLength() {
        LossModel model =
                new LossModel(ImpairedNetwork.createConditions(1, 1, 0.05, 3, NatKind.NONE), new SplittableRandom(1));
        int lossCount = 0;
        int burstCount = 0;
        boolean wasLost = false;
        for (int index = 0; index < 200_000; index++) {
            boolean isLost = model.drawLoss(PEER);
            lossCount += isLost ? 1 : 0;
            burstCount += isLost && !wasLost ? 1 : 0;
            wasLost = isLost;
        }
        assertThat(lossCount / 200_000.0).isCloseTo(0.05, within(0.005));
        assertThat((double) lossCount / burstCount).isCloseTo(3, within(0.2));
    }

    private EmbeddedChannel createSocket(NetworkProfile profile, NatKind natKind, NatKind peerNatKind) {
        NodeConditions peer = ImpairedNetwork.createConditions(1, 100, 0, 1, peerNatKind);
        EmbeddedChannel socket = new EmbeddedChannel(new DatagramImpairment(
                profile,
                ImpairedNetwork.createConditions(1, 100, 0, 1, natKind),
                address -> peer,
                address -> isBlocked.get(),
                1));
        socket.freezeTime();
        return socket;
    }

    private static boolean isAdmitted(EmbeddedChannel socket) {
        socket.writeInbound(createPacket(100));
        advance(socket, 100);
        return socket.releaseInbound();
    }

    private static DatagramPacket createPacket(int sizeBytes) {
        return new DatagramPacket(Unpooled.wrappedBuffer(new byte[sizeBytes]), PEER, PEER);
    }

    private static void advance(EmbeddedChannel socket, long millis) {
        for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis++) {
            socket.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            socket.runPendingTasks();
        }
    }
}
