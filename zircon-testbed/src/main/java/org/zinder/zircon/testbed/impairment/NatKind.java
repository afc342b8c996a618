package org.zinder.zircon.testbed.impairment;

import java.time.Duration;

/** How a node's NAT maps and filters datagrams (RFC 4787). */
public enum NatKind {
    /** The node receives every datagram. */
    NONE,
    /** One mapping for all destinations, with address- and port-dependent filtering. Hole punching works. */
    PORT_RESTRICTED,
    /** A new mapping for each destination, so a peer can only reply. Hole punching fails. */
    SYMMETRIC;

    /** A mapping expires this long after the last outbound datagram. */
    public static final Duration MAPPING_TIMEOUT = Duration.ofSeconds(30);
}
