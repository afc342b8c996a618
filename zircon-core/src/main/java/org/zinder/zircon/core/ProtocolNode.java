package org.zinder.zircon.core;

import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.NodeSettings;

/** One node of the network. The host calls every method on the thread that owns the node. */
@SuppressWarnings({"UnusedVariable", "DoNotCallSuggester"})
public final class ProtocolNode {
    public ProtocolNode(Host host, NodeSettings settings) {}

    /** Starts listening and joins the network. */
    public void start() {}

    /** Opens a session for one file. */
    public ChunkSession openSession() {
        throw new UnsupportedOperationException();
    }

    /** The session for single chunks that belong to no file. It is never closed. */
    public ChunkSession getSharedSession() {
        throw new UnsupportedOperationException();
    }

    public NodeStatus getStatus() {
        throw new UnsupportedOperationException();
    }

    /** Saves the state and closes all links. The host then stops running timers and callbacks. */
    public void stop() {}
}
