package org.zinder.zircon.node.transport;

import java.net.InetSocketAddress;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.wire.Hello;
import org.zinder.zircon.core.wire.MessageCodec;

/** What the protocol sees of an open {@link Connection}. */
final class QuicLink implements Link {
    private final LinkWriter writer;
    private final UplinkDriver uplink;
    private final FailureLog failures;
    private final Hello negotiatedProtocol;
    private @Nullable Listener listener;

    QuicLink(StreamPool streams, Hello negotiatedProtocol, UplinkDriver uplink, FailureLog failures) {
        this.writer = new LinkWriter(streams);
        this.negotiatedProtocol = negotiatedProtocol;
        this.uplink = uplink;
        this.failures = failures;
        getConnection().setCloseListener(this::onConnectionClosed);
    }

    @Override
    public Member getRemoteMember() {
        return getConnection().getRemoteMember();
    }

    @Override
    public InetSocketAddress getRemoteAddress() {
        return getConnection().getRemoteAddress();
    }

    @Override
    public Hello getNegotiatedProtocol() {
        return negotiatedProtocol;
    }

    @Override
    public long getRoundTripNanos() {
        return getConnection().getRoundTripNanos();
    }

    @Override
    public long getQueueDelayNanos(long flowId) {
        return uplink.scheduler.getQueueDelayNanos(writer, flowId);
    }

    @Override
    public int withdraw(long flowId, Predicate<Message> filter) {
        return uplink.scheduler.withdraw(writer, flowId, filter);
    }

    @Override
    public long getQueuedBytes() {
        return uplink.scheduler.getQueuedBytes(writer);
    }

    @Override
    public void setListener(Listener newListener) {
        listener = newListener;
    }

    @Override
    public void setRemoteUplink(int bytesPerSecond) {
        getConnection().setRemoteUplink(bytesPerSecond);
    }

    @Override
    public boolean send(Message message, TrafficClass trafficClass) {
        int sizeBytes = MessageCodec.getEncodedSize(message);
        return getConnection().isOpen()
                && sizeBytes <= MessageCodec.MAX_MESSAGE_BYTES
                && uplink.send(writer, new QueuedMessage(message, sizeBytes), trafficClass);
    }

    @Override
    public void close() {
        listener = null;
        getConnection().close("this node closed the link");
    }

    Connection getConnection() {
        return writer.getConnection();
    }

    void deliverMessage(Message message) {
        if (listener instanceof Listener current) {
            failures.runAndRecord("Message handler", () -> current.onMessage(message));
        }
    }

    private void onConnectionClosed() {
        uplink.scheduler.removeLink(writer);
        writer.releaseBuffers();
        if (!uplink.isClosed() && listener instanceof Listener current) {
            failures.runAndRecord("Close handler", current::onClosed);
        }
    }
}
