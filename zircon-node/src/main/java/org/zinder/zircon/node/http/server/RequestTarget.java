package org.zinder.zircon.node.http.server;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The percent-decoded path and query of a request. */
public record RequestTarget(String path, Map<String, List<String>> parameters) {
    private static final int MAX_PARAMETER_COUNT = 32;

    /** Parses {@code uri}, whose characters are the bytes of the request line, or throws a {@link Problem}. */
    static RequestTarget parse(String uri) {
        // curl sends non-ASCII characters of a query as raw UTF-8.
        String text = new String(uri.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
        try {
            var decoder = new QueryStringDecoder(text, StandardCharsets.UTF_8, true, MAX_PARAMETER_COUNT, true);
            return new RequestTarget(decoder.path(), decoder.parameters());
        } catch (IllegalArgumentException _) {
            throw Problem.badRequest("the URL has a malformed percent-encoding; write a literal % as %25");
        }
    }

    public @Nullable String getParameter(String name) {
        List<String> values = parameters.get(name);
        return values == null ? null : values.getFirst();
    }

    /** Omits the path, which may hold a link. */
    @Override
    public String toString() {
        return "RequestTarget";
    }
}
