package org.zinder.zircon.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.function.Predicate;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.node.http.server.Exchange;
import org.zinder.zircon.node.http.server.Handler;
import org.zinder.zircon.node.http.server.Problem;
import org.zinder.zircon.node.identity.BulletinFile;

/** {@code POST /v1/bulletins}. */
final class BulletinEndpoint implements Handler {
    private final Predicate<Opaque> announcer;

    BulletinEndpoint(Predicate<Opaque> announcer) {
        this.announcer = announcer;
    }

    @Override
    public void handle(Exchange exchange) throws IOException {
        if (!announceText(new String(exchange.readBody(BulletinFile.MAX_TEXT_BYTES), ISO_8859_1))) {
            throw Problem.badRequest("the node has another bulletin with the same or a higher sequence number");
        }
        exchange.sendBytes(HttpResponseStatus.NO_CONTENT, "text/plain", new byte[0]);
    }

    private boolean announceText(String text) {
        try {
            return announcer.test(BulletinFile.parse(text));
        } catch (IllegalArgumentException e) {
            throw Problem.badRequest(String.valueOf(e.getMessage()));
        }
    }
}
