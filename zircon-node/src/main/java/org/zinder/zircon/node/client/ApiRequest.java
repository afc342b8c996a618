package org.zinder.zircon.node.client;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.node.config.ApiEndpoint;
import org.zinder.zircon.node.transfer.TransferException;
import org.zinder.zircon.node.transfer.TransferException.Reason;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One HTTP exchange. It uses {@link HttpURLConnection} for its short start-up ({@code journal/file-format.md}). */
final class ApiRequest {
    private static final int HTTP_INSUFFICIENT_STORAGE = 507;

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

    /** The node ends every wait by its own deadlines. This one only detects a node that is frozen. */
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(5);

    private static final int BODY_CHUNK_BYTES = 65_536;

    private final ApiEndpoint endpoint;
    private final HttpURLConnection connection;

    ApiRequest(ApiEndpoint endpoint, String method, String pathAndQuery) throws IOException {
        this.endpoint = endpoint;
        // A configured proxy must see neither the token nor a link.
        connection =
                (HttpURLConnection) endpoint.url().resolve(pathAndQuery).toURL().openConnection(Proxy.NO_PROXY);
        connection.setRequestMethod(method);
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout((int) CONNECT_TIMEOUT.toMillis());
        setReadTimeout(READ_TIMEOUT);
        setHeader("Authorization", "Bearer " + endpoint.token());
        setHeader("Accept", "*/*");
        setHeader("Content-Type", "application/octet-stream");
    }

    void setReadTimeout(Duration timeout) {
        connection.setReadTimeout((int) timeout.toMillis());
    }

    void setHeader(String name, String value) {
        connection.setRequestProperty(name, value);
    }

    /** If {@code body} fails, the connection is aborted, so the node cannot mistake a prefix for the whole. */
    void sendBody(InputStream body) throws IOException {
        connection.setDoOutput(true);
        connection.setChunkedStreamingMode(BODY_CHUNK_BYTES);
        OutputStream output = callNode(connection::getOutputStream);
        try {
            byte[] buffer = new byte[BODY_CHUNK_BYTES];
            for (int count = body.read(buffer); count >= 0; count = body.read(buffer)) {
                writeToNode(output, buffer, count);
            }
        } catch (IOException | RuntimeException e) {
            abort();
            throw e;
        }
    }

    int receiveStatus() throws IOException {
        return callNode(connection::getResponseCode);
    }

    /** Waits for the response and returns its body, or throws for a status of 300 or more. */
    InputStream receiveBody() throws IOException {
        int status = receiveStatus();
        if (status < HttpURLConnection.HTTP_MULT_CHOICE) {
            return connection.getInputStream();
        }
        String detail = readProblemDetail(status);
        throw switch (status) {
            case HTTP_BAD_REQUEST -> throw new IllegalArgumentException(detail);
            case HTTP_FORBIDDEN -> new TransferException(Reason.NOT_PUBLISHER, detail);
            case HTTP_NOT_FOUND -> new TransferException(Reason.NOT_FOUND, detail);
            case HTTP_CONFLICT -> new TransferException(Reason.CONTENT_CHANGED, detail);
            case HTTP_INSUFFICIENT_STORAGE -> new TransferException(Reason.NETWORK_FULL, detail);
            case HTTP_UNAVAILABLE -> new TransferException(Reason.RETRY_LATER, detail);
            default -> new IOException(detail);
        };
    }

    byte[] receiveBytes() throws IOException {
        try (InputStream body = receiveBody()) {
            return body.readAllBytes();
        }
    }

    JsonNode receiveJson() throws IOException {
        byte[] bytes = receiveBytes();
        return JsonMapper.shared().readTree(bytes);
    }

    /** Empty for status 404. */
    Optional<JsonNode> receiveJsonIfFound() throws IOException {
        try {
            return Optional.of(receiveJson());
        } catch (TransferException e) {
            if (e.getReason() == Reason.NOT_FOUND) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** Reports each line of a chunked response. The node aborts one if the network fails after its start. */
    void receiveLines(Consumer<String> onLine) throws IOException {
        try (BufferedReader lines = new BufferedReader(new InputStreamReader(receiveBody(), UTF_8))) {
            for (String line; (line = readLine(lines)) != null; ) {
                onLine.accept(line);
            }
        }
    }

    private static @Nullable String readLine(BufferedReader lines) throws TransferException {
        try {
            return lines.readLine();
        } catch (IOException e) {
            throw new TransferException(
                    Reason.RETRY_LATER, "the node aborted the response, so the result is incomplete");
        }
    }

    @Nullable
    String findHeader(String name) {
        return connection.getHeaderField(name);
    }

    String getHeader(String name) throws IOException {
        String value = findHeader(name);
        if (value == null) {
            throw new IOException("the node's response lacks the header " + name);
        }
        return value;
    }

    void abort() {
        connection.disconnect();
    }

    private String readProblemDetail(int status) throws IOException {
        String defaultDetail = "the node answered with HTTP status " + status;
        try (InputStream body = connection.getErrorStream()) {
            return body == null
                    ? defaultDetail
                    : JsonMapper.shared().readTree(body).path("detail").asString(defaultDetail);
        } catch (JacksonException e) {
            return defaultDetail;
        }
    }

    private void writeToNode(OutputStream output, byte[] buffer, int count) throws IOException {
        callNode(() -> {
            output.write(buffer, 0, count);
            return count;
        });
    }

    private interface NodeCall<T> {
        T run() throws IOException;
    }

    private <T> T callNode(NodeCall<T> call) throws IOException {
        try {
            return call.run();
        } catch (SocketTimeoutException e) {
            throw new IOException(
                    "the node at " + endpoint.url() + " does not answer; its process may be paused or overloaded", e);
        } catch (IOException e) {
            throw new IOException("the connection to the node at " + endpoint.url() + " failed: " + e.getMessage(), e);
        }
    }
}
