package org.zinder.zircon.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DatagramPacket;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds forward error correction to the datagrams that QUIC sends: a parity datagram after each message, and a second
 * copy of a small datagram that carries a message or a handshake step. See journal/transport.md for the gains.
 */
final class RedundancyEncoder extends ChannelOutboundHandlerAdapter {
    private final LinkTable links;
    private final DatagramPacer pacer;
    private final CodecPair codecs;
    private final List<QuicLink> linksToFlush = new ArrayList<>();

    RedundancyEncoder(LinkTable links, DatagramPacer pacer, CodecPair codecs) {
        this.codecs = codecs;
        this.links = links;
        this.pacer = pacer;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        DatagramPacket packet = (DatagramPacket) message;
        ByteBuf datagram = packet.content();
        if (!datagram.isReadable()) {
            // Netty ends each connection with an empty write.
            packet.release();
            promise.trySuccess();
            return;
        }
        QuicLink link = links.find(ConnectionIds.getPeerId(ConnectionIds.readDestinationId(datagram)));
        if (link == null || link.isLocal()) {
            pacer.write(packet, promise, link != null && link.isLocal());
            return;
        }
        if (linksToFlush.isEmpty() || linksToFlush.getLast() != link) {
            linksToFlush.add(link);
        }
        if (ParityGroup.isMember(datagram)) {
            link.getSentGroup().add(datagram);
        } else if (link.isDuplicationRequested()) {
            pacer.write(packet.retainedDuplicate());
        }
        pacer.write(packet, promise, false);
        int groupSize = ParityPolicy.getGroupSize(link.getNodeBacklogBytes());
        // A parity datagram inside a packet train would distort its spacing.
        if (link.getSentGroup().getMemberCount() >= groupSize && !pacer.isBursting()) {
            writeParity(link);
        }
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        for (QuicLink link : linksToFlush) {
            if (link.isAwaitingCertificate()) {
                // Later, so that one parity datagram covers the flight that Netty sends in several steps.
                context.executor().execute(() -> finishHandshakeFlight(link));
            } else {
                link.clearDuplicationRequest();
                finishGroup(link);
            }
        }
        linksToFlush.clear();
        pacer.flush();
    }

    /** Ends the link's group, unless more datagrams of a message are about to follow. */
    void finishGroup(QuicLink link) {
        if (link.getSentGroup().getMemberCount() > 0 && !link.hasUnfinishedMessage()) {
            writeParity(link);
        }
    }

    private void finishHandshakeFlight(QuicLink link) {
        if (link.isAwaitingCertificate()) {
            codecs.pollHandshake(link);
        }
        finishGroup(link);
        pacer.flush();
    }

    /** Without budget the group continues, so that both ends still agree on its members. */
    private void writeParity(QuicLink link) {
        if (!link.getParityPolicy().hasBudget()) {
            return;
        }
        long destinationId = ConnectionIds.getPeerId(link.getId());
        ByteBuf parity = link.getSentGroup().createParity(ByteBufAllocator.DEFAULT, destinationId);
        link.getParityPolicy().recordParity(parity.readableBytes());
        pacer.write(new DatagramPacket(parity, link.getRemoteAddress()));
    }
}
