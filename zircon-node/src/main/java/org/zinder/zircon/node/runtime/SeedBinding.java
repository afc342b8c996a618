package org.zinder.zircon.node.runtime;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.List;

/**
 * Selects a seed's listen address. A wildcard socket replies from the address that the kernel prefers, which a node
 * that dialed another address of the interface never accepts. Other nodes advertise the preferred address.
 */
final class SeedBinding {
    private SeedBinding() {}

    /** The seed address that shares an interface of this host with another address, or else {@code configured}. */
    static InetSocketAddress selectListenAddress(InetSocketAddress configured, List<InetSocketAddress> seeds)
            throws SocketException {
        if (configured.isUnresolved() || !configured.getAddress().isAnyLocalAddress()) {
            return configured;
        }
        List<InetAddress> ambiguousAddresses = NetworkInterface.networkInterfaces()
                .flatMap(networkInterface -> networkInterface
                        .inetAddresses()
                        .filter(address -> countSourceAddresses(networkInterface, address) > 1))
                .filter(SeedBinding::isRoutable)
                .toList();
        // Most hosts have no such address, and start without a name lookup.
        return seeds.stream()
                .filter(seed -> !ambiguousAddresses.isEmpty() && seed.getPort() == configured.getPort())
                .map(seed -> new InetSocketAddress(seed.getHostString(), seed.getPort()))
                .filter(seed -> !seed.isUnresolved() && ambiguousAddresses.contains(seed.getAddress()))
                .findFirst()
                .orElse(configured);
    }

    private static long countSourceAddresses(NetworkInterface networkInterface, InetAddress familyExample) {
        return networkInterface
                .inetAddresses()
                .filter(address -> isRoutable(address) && address.getClass() == familyExample.getClass())
                .count();
    }

    private static boolean isRoutable(InetAddress address) {
        return !address.isLoopbackAddress() && !address.isLinkLocalAddress();
    }
}
