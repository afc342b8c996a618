package org.zinder.zircon.node.runtime;

/** The threads that any number of nodes in one process may share. Close the nodes first. */
public final class NodeThreads implements AutoCloseable {
    /** Each node is assigned to one of {@code eventLoopCount} event loops. */
    public NodeThreads(int eventLoopCount) {}

    @Override
    public void close() {}
}
