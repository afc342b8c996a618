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
    /** Half a chunk. Used while the uplink has room, which includes the last chunks of a file. */
    private static final int SHORT_GROUP_SIZE = 13;

    /** A whole chunk. Used under a backlog, when each parity datagram delays data. */
    private static final int LONG_GROUP_SIZE = 30;

    private static final int MAX_SHORT_GROUP_BACKLOG_BYTES = 80_000;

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
        int groupSize = link.getNodeBacklogBytes() > MAX_SHORT_GROUP_BACKLOG_BYTES ? LONG_GROUP_SIZE : SHORT_GROUP_SIZE;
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

    private void writeParity(QuicLink link) {
        long destinationId = ConnectionIds.getPeerId(link.getId());
        ByteBuf parity = link.getSentGroup().createParity(ByteBufAllocator.DEFAULT, destinationId);

        pacer.write(new DatagramPacket(parity, link.getRemoteAddress()));
    }
}
