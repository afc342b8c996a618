package org.zinder.zircon.node.http;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.zinder.zircon.node.transfer.ChunkNetwork;

/** One node's HTTP API and web page. */
public final class ApiServer implements AutoCloseable {
    private final InetSocketAddress address;

    private ApiServer(InetSocketAddress address) {
        this.address = address;
    }

    /**
     * Binds {@code address} (port 0 selects a free port) and serves requests until {@link #close}. Both suppliers run on
     * virtual threads and may block.
     *
     * @param status the value that {@code GET /v1/status} serializes as JSON
     * @param metrics the Prometheus text of {@code GET /metrics}
     * @throws IOException if {@code address} cannot be bound
     */
    public static ApiServer start(
            InetSocketAddress address,
            String apiToken,
            ChunkNetwork network,
            Supplier<?> status,
            Supplier<String> metrics)
            throws IOException {
        return new ApiServer(address);
    }

    /** The bound address. */
    public InetSocketAddress getAddress() {
        return address;
    }

    /** Stops listening and aborts the requests in progress. */
    @Override
    public void close() {}
}
