package org.zinder.zircon.testbed.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLConnection;

/** The hostile fixtures, the loopback servers that they try to contact, and an unprotected server for them. */
final class HostileSite implements AutoCloseable {
    private final HttpServer unprotected =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    /** The target of every URL in the fixtures but the preconnect hints and the API calls. */
    final RecordingServer other;

    final RecordingServer preconnect;

    private final String apiAuthority;

    HostileSite(String apiAuthority) throws IOException {
        this.apiAuthority = apiAuthority;
        other = new RecordingServer(unprotected.getAddress().getPort());
        preconnect = new RecordingServer(unprotected.getAddress().getPort());
        unprotected.createContext("/fixtures/", this::sendFixture);
        unprotected.start();
    }

    byte[] readFixture(String name) throws IOException {
        try (InputStream input = HostileSite.class.getResourceAsStream(name)) {
            return new String(input.readAllBytes(), UTF_8)
                    .replace("@OTHER@", other.getAuthority())
                    .replace("@PRECONNECT@", preconnect.getAuthority())
                    .replace("@API@", apiAuthority)
                    .getBytes(UTF_8);
        }
    }

    String getUnprotectedUrl(String name) {
        return "http://127.0.0.1:" + unprotected.getAddress().getPort() + "/fixtures/" + name;
    }

    private void sendFixture(HttpExchange exchange) throws IOException {
        try (exchange) {
            String name = exchange.getRequestURI().getPath().substring("/fixtures/".length());
            byte[] content = readFixture(name);
            exchange.getResponseHeaders().set("Content-Type", URLConnection.guessContentTypeFromName(name));
            exchange.sendResponseHeaders(200, content.length);
            exchange.getResponseBody().write(content);
        }
    }

    @Override
    public void close() throws IOException {
        other.close();
        preconnect.close();
        unprotected.stop(0);
    }
}
