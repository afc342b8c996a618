package org.zinder.zircon.node.portmapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;
import org.jupnp.model.message.StreamRequestMessage;
import org.jupnp.model.message.StreamResponseMessage;
import org.jupnp.model.message.UpnpResponse;
import org.jupnp.transport.spi.AbstractStreamClient;
import org.jupnp.transport.spi.AbstractStreamClientConfiguration;
import org.jupnp.transport.spi.StreamClientConfiguration;

/** The HTTP client of jUPnP on the JDK's classes. The library's own client needs Jetty. */
final class UrlStreamClient extends AbstractStreamClient<StreamClientConfiguration, HttpURLConnection> {
    private static final int TIMEOUT_SECONDS = 4;

    /** A longer response is truncated, and then fails to parse. */
    private static final int MAX_RESPONSE_BYTES = 256 << 10;

    private final StreamClientConfiguration configuration;

    UrlStreamClient(ExecutorService executor) {
        this.configuration = new AbstractStreamClientConfiguration(executor, TIMEOUT_SECONDS) {};
    }

    @Override
    public StreamClientConfiguration getConfiguration() {
        return configuration;
    }

    @Override
    public void stop() {}

    @Override
    protected @Nullable HttpURLConnection createRequest(StreamRequestMessage request) {
        try {
            return request.getUri().toURL().openConnection(Proxy.NO_PROXY) instanceof HttpURLConnection connection
                    ? connection
                    : null;
        } catch (IOException invalidUrl) {
            return null;
        }
    }

    @Override
    protected Callable<StreamResponseMessage> createCallable(
            StreamRequestMessage request, HttpURLConnection connection) {
        return () -> {
            connection.setInstanceFollowRedirects(false);
            request.getHeaders().forEach((name, values) -> connection.setRequestProperty(name, values.getFirst()));
            if (request.hasBody()) {
                connection.setDoOutput(true);
                connection.getOutputStream().write(request.getBodyBytes());
            }
            UpnpResponse status = new UpnpResponse(connection.getResponseCode(), connection.getResponseMessage());
            try (InputStream body = status.isFailed() ? connection.getErrorStream() : connection.getInputStream()) {
                return new StreamResponseMessage(
                        status, body == null ? "" : new String(body.readNBytes(MAX_RESPONSE_BYTES), UTF_8));
            }
        };
    }

    @Override
    protected void abort(HttpURLConnection connection) {
        connection.disconnect();
    }

    /** The caller reports the failure, so the library need not log it. */
    @Override
    protected boolean logExecutionException(Throwable cause) {
        return true;
    }
}
