package org.zinder.zircon.core.model;

import java.net.InetSocketAddress;

/**
 * An unverified claim of how to reach a ring node. Dialing it verifies the id and the color.
 *
 * @param uplinkBytesPerSecond the capacity that the node advertises
 * @param needsHolePunch whether the node's NAT drops unsolicited datagrams
 */
public record Contact(
        NodeId id, Color color, InetSocketAddress address, int uplinkBytesPerSecond, boolean needsHolePunch) {
    public long getLocation() {
        return id.location();
    }
}
