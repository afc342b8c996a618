package org.zinder.zircon.core.tunnel;

import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.host.Cryptography;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.routing.Router;

/** This node as the exit of one tunnel. It sees keys and chunks, and of the reader only her color. */
final class Exit implements Segment.Receiver {
    /** Above a reader's largest fetch and insert windows together. Further requests get retry-later. */
    private static final int MAX_OPEN_REQUESTS = 256;

    private final Router router;
    private final Cryptography.TunnelCipher cipher;
    private final Segment segment;
    private final Cancellable expiry;
    private int openRequestCount;
    private boolean closed;

    Exit(
            Scheduler scheduler,
            SegmentTable segmentTable,
            Router router,
            Peer middle,
            int tunnelId,
            Cryptography.TunnelCipher cipher) {
        this.router = router;
        this.cipher = cipher;
        this.segment = segmentTable.addInboundSegment(middle, tunnelId, this);
        this.expiry = scheduler.schedule(Tunnels.MAX_TUNNEL_LIFETIME, this::close);
    }

    @Override
    public void onFrame(Segment source, Opaque frame) {
        switch (cipher.open(frame)) {
            case TunnelMessage.Probe(int requestId) -> send(new TunnelMessage.Receipt(requestId));
            case TunnelMessage.Submit submit -> handleSubmit(submit);
            case TunnelMessage.Unknown(int requestId) ->
                send(new TunnelMessage.Result(requestId, FetchResult.RETRY_LATER));
            case null, default -> close();
        }
    }

    @Override
    public void onSegmentClosed(Segment source) {
        close();
    }

    private void handleSubmit(TunnelMessage.Submit submit) {
        if (openRequestCount >= MAX_OPEN_REQUESTS) {
            send(new TunnelMessage.Result(submit.requestId(), FetchResult.RETRY_LATER));
            return;
        }
        send(new TunnelMessage.Receipt(submit.requestId()));
        openRequestCount++;
        router.routeFromExit(submit.operation(), submit.allowedColors(), answer -> {
            openRequestCount--;
            if (!send(new TunnelMessage.Result(submit.requestId(), answer))) {
                send(new TunnelMessage.Result(submit.requestId(), FetchResult.RETRY_LATER));
            }
        });
    }

    private boolean send(TunnelMessage message) {
        return !closed && segment.sendFrame(cipher.seal(message));
    }

    private void close() {
        closed = true;
        expiry.cancel();
        segment.close();
    }
}
