package org.zinder.zircon.node.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.node.http.server.Exchange;
import tools.jackson.databind.json.JsonMapper;

/** A response of one JSON value per line. It begins at the first flush, so an earlier failure still gets a status. */
final class JsonLines {
    private static final int MAX_BUFFER_BYTES = 32 * 1024;

    private final Exchange exchange;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private @Nullable OutputStream body;

    JsonLines(Exchange exchange) {
        this.exchange = exchange;
    }

    void writeLine(Object value) {
        buffer.writeBytes(JsonMapper.shared().writeValueAsBytes(value));
        buffer.write('\n');
        if (buffer.size() >= MAX_BUFFER_BYTES) {
            flush();
        }
    }

    /** Throws {@link UncheckedIOException}, because callers are consumer callbacks. */
    void flush() {
        try {
            if (body == null) {
                var headers = new DefaultHttpHeaders().set(HttpHeaderNames.CONTENT_TYPE, "application/x-ndjson");
                body = exchange.startResponse(HttpResponseStatus.OK, headers, Exchange.UNKNOWN_LENGTH);
            }
            buffer.writeTo(body);
            buffer.reset();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
