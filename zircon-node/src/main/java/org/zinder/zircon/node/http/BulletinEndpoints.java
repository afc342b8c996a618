package org.zinder.zircon.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.node.http.server.Exchange;
import org.zinder.zircon.node.http.server.Problem;
import org.zinder.zircon.node.identity.BulletinFile;

/** Reads and replaces the node's bulletin, in the text form of {@link BulletinFile}. */
final class BulletinEndpoints {
    private final Supplier<Optional<Opaque>> newestBulletin;
    private final Consumer<Opaque> announcer;

    BulletinEndpoints(Supplier<Optional<Opaque>> newestBulletin, Consumer<Opaque> announcer) {
        this.newestBulletin = newestBulletin;
        this.announcer = announcer;
    }

    /** {@code GET /v1/bulletin}. */
    void getBulletin(Exchange exchange) throws IOException {
        Opaque bulletin = newestBulletin.get().orElseThrow(() -> Problem.notFound("the node has no bulletin"));
        exchange.sendBytes(
                HttpResponseStatus.OK,
                "text/plain",
                BulletinFile.toText(bulletin).getBytes(US_ASCII));
    }

    /** {@code PUT /v1/bulletin}. */
    void putBulletin(Exchange exchange) throws IOException {
        String text = new String(exchange.readBody(BulletinFile.MAX_TEXT_BYTES), ISO_8859_1);
        try {
            announcer.accept(BulletinFile.parse(text));
        } catch (IllegalArgumentException e) {
            throw Problem.badRequest(String.valueOf(e.getMessage()));
        }
        exchange.sendBytes(HttpResponseStatus.NO_CONTENT, "text/plain", new byte[0]);
    }
}
