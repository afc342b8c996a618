package org.zinder.zircon.node.transport;

/**
 * A user event on the socket's pipeline: the transport needs no datagram for {@code nanos}. A handler that emulates the
 * network may consume it and hold its datagrams back, as the kernel's receive buffer does.
 */
public record ReadPause(long nanos) {}
