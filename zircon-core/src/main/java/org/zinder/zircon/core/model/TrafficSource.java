package org.zinder.zircon.core.model;

import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;

/**
 * The party that a link's use of resources is charged to, however many links it opens. A volunteer is identified by its
 * invite. Readers share an invite, so they are identified by their IPv4 address or their IPv6 /64 prefix.
 */
public record TrafficSource(boolean isAddress, long identifier) {
    public static TrafficSource of(Member member, InetSocketAddress address) {
        return member.role() == Role.READER ? of(address) : new TrafficSource(false, member.getLocation());
    }

    public static TrafficSource of(InetSocketAddress address) {
        InetAddress host = address.getAddress();
        ByteBuffer bytes = ByteBuffer.wrap(host.getAddress());
        return new TrafficSource(true, host instanceof Inet4Address ? bytes.getInt() : bytes.getLong());
    }
}
