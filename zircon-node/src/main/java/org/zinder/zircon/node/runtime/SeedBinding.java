package org.zinder.zircon.node.runtime;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Selects a seed's listen address. A wildcard socket replies from the address that the kernel prefers, which a node
 * that dialed another address of the host never accepts. Other nodes advertise the preferred address.
 */
final class SeedBinding {
    /** Bounds the delay of the start while the resolver does not answer. */
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(1);

    private SeedBinding() {}

    /** The first seed that is one of this host's several addresses of a family, or else {@code configured}. */
    static InetSocketAddress selectListenAddress(InetSocketAddress configured, List<InetSocketAddress> seeds)
            throws SocketException {
        if (configured.isUnresolved() || !configured.getAddress().isAnyLocalAddress()) {
            return configured;
        }
        List<InetAddress> localAddresses = NetworkInterface.networkInterfaces()
                .flatMap(NetworkInterface::inetAddresses)
                .filter(address -> !address.isLoopbackAddress() && !address.isLinkLocalAddress())
                .toList();
        List<CompletableFuture<InetSocketAddress>> lookups = seeds.stream()
                .filter(seed -> seed.getPort() == configured.getPort())
                .map(SeedBinding::startLookup)
                .toList();
        return lookups.stream()
                .map(CompletableFuture::join)
                .filter(seed -> !seed.isUnresolved() && isOneOfSeveral(seed.getAddress(), localAddresses))
                .findFirst()
                .orElse(configured);
    }

    private static CompletableFuture<InetSocketAddress> startLookup(InetSocketAddress seed) {
        return CompletableFuture.supplyAsync(
                        () -> new InetSocketAddress(seed.getHostString(), seed.getPort()),
                        Thread.ofPlatform().daemon().name("zircon-resolver")::start)
                .completeOnTimeout(seed, LOOKUP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static boolean isOneOfSeveral(InetAddress address, List<InetAddress> localAddresses) {
        return localAddresses.contains(address)
                && localAddresses.stream()
                                .filter(address.getClass()::isInstance)
                                .count()
                        > 1;
    }
}
