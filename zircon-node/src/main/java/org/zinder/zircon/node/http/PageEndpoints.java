package org.zinder.zircon.node.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLConnection;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.node.http.server.Exchange;
import org.zinder.zircon.node.http.server.Problem;

/** Serves the web page and its libraries from the class path. They are the same on every node, and need no token. */
final class PageEndpoints {
    /** The versions must match those in pom.xml. */
    private static final Map<String, String> WEBJARS_BY_DIRECTORY =
            Map.of("pdfjs", "pdfjs-dist/6.0.227", "jszip", "jszip/3.10.1");

    /** No segment starts with a dot or a slash, so a name cannot leave its directory. */
    private static final Pattern ASSET_NAME = Pattern.compile("(?:\\w+/){0,4}\\w[\\w.-]*\\.(\\w+)");

    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "mjs", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml",
            "wasm", "application/wasm");

    private static byte @Nullable [] patchedWorker;

    private PageEndpoints() {}

    /** {@code GET /assets/{name}}. */
    static void sendAsset(Exchange exchange, String name) throws IOException {
        Matcher matcher = ASSET_NAME.matcher(name);
        String[] segments = name.split("/", 2);
        String resource = segments.length == 2 && WEBJARS_BY_DIRECTORY.get(segments[0]) instanceof String webjar
                ? "/META-INF/resources/webjars/" + webjar + "/" + segments[1]
                : "page/" + name;
        URL url = matcher.matches() ? PageEndpoints.class.getResource(resource) : null;
        if (url == null) {
            throw Problem.notFound("no asset has this name");
        }
        URLConnection asset = url.openConnection();
        try (InputStream input = asset.getInputStream()) {
            if (name.equals("frame.html")) {
                BrowserPolicy.setFrameHeaders(exchange);
            } else {
                BrowserPolicy.setPageHeaders(exchange);
            }
            String contentType = CONTENT_TYPES.getOrDefault(matcher.group(1), "application/octet-stream");
            if (name.equals(PdfWorkerPatch.ASSET_NAME)) {
                exchange.sendBytes(HttpResponseStatus.OK, contentType, getPatchedWorker(input));
            } else {
                var headers = new DefaultHttpHeaders().set(HttpHeaderNames.CONTENT_TYPE, contentType);
                input.transferTo(exchange.startResponse(HttpResponseStatus.OK, headers, asset.getContentLengthLong()));
            }
        }
    }

    /** All responses share one copy. */
    private static synchronized byte[] getPatchedWorker(InputStream original) throws IOException {
        if (patchedWorker == null) {
            patchedWorker = PdfWorkerPatch.applyPatch(original.readAllBytes());
        }
        return patchedWorker;
    }
}
