package org.zinder.zircon.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import org.zinder.zircon.core.file.LinkTarget;
import org.zinder.zircon.core.model.Sha256;
import org.zinder.zircon.node.http.server.Exchange;
import org.zinder.zircon.node.http.server.Problem;

/**
 * Players and {@code curl -C -} send {@code bytes=N-} without a validator. For a name, the entity tag of the last
 * response from offset 0 serves as one.
 */
final class NameDownloads {
    private static final int MAX_TARGET_COUNT = 4096;

    /** Exceeds the duration of a film, which a player may read in one request. */
    private static final Duration IDLE_TIMEOUT = Duration.ofHours(6);

    /** The keys are hashes, so that no link stays in memory. */
    private final TokenTable<String> entityTags = new TokenTable<>(MAX_TARGET_COUNT, IDLE_TIMEOUT);

    void sendResponse(Exchange exchange, LinkTarget target, FileResponse response) throws IOException {
        String key = HexFormat.of()
                .formatHex(Sha256.computeDigest((target.link().getId() + "/" + target.path()).getBytes(UTF_8)));
        if (RangeSelection.selectsRemainder(exchange.getHeader(HttpHeaderNames.RANGE))
                && exchange.getHeader(HttpHeaderNames.IF_MATCH) == null
                && exchange.getHeader(HttpHeaderNames.IF_RANGE) == null
                && !response.getEntityTag().equals(entityTags.useToken(key))) {
            throw new Problem(
                    HttpResponseStatus.PRECONDITION_REQUIRED,
                    "the name may have another edition than when the download began; send its ETag as If-Match or"
                            + " If-Range, use the edition's permanent link, or download it from the start");
        }
        response.send(() -> entityTags.putToken(key, response.getEntityTag()));
    }
}
