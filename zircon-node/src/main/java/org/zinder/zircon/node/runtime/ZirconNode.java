package org.zinder.zircon.node.runtime;

import java.io.IOException;
import java.net.InetSocketAddress;
import org.zinder.zircon.node.config.ApiEndpoint;
import org.zinder.zircon.node.config.NodeConfig;
import org.zinder.zircon.node.transfer.ChunkNetwork;

/** A running node. All methods are thread-safe; none may be called on a node's event loop. */
@SuppressWarnings("DoNotCallSuggester")
public final class ZirconNode implements AutoCloseable {
    private ZirconNode() {}

    /** Starts a node on its own threads. */
    public static ZirconNode start(NodeConfig config) throws IOException {
        throw new UnsupportedOperationException();
    }

    /** Returns once both sockets are bound. The node joins in the background; see {@link StatusReport#ready}. */
    public static ZirconNode start(NodeConfig config, NodeThreads threads, NodeHooks hooks) throws IOException {
        throw new UnsupportedOperationException();
    }

    public ChunkNetwork getChunkNetwork() {
        throw new UnsupportedOperationException();
    }

    public StatusReport getStatus() {
        throw new UnsupportedOperationException();
    }

    public InetSocketAddress getListenAddress() {
        throw new UnsupportedOperationException();
    }

    public ApiEndpoint getApiEndpoint() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
