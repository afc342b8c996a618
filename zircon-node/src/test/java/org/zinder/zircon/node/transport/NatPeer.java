package org.zinder.zircon.node.transport;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.zinder.zircon.node.identity.Credentials;
import org.zinder.zircon.node.identity.Invite;

/**
 * One process of {@link LinuxNatTest}. Arguments: an invite file, the peer's public IP address, and {@code punch} or
 * {@code dial}. The dialer exits with 0 if it got a link. The other process runs until its standard input ends.
 */
final class NatPeer {
    static final int DIAL_FAILED = 3;

    private static final int PORT = 7000;

    private NatPeer() {}

    public static void main(String[] arguments) throws Exception {
        EventLoop eventLoop = EventLoops.createGroup(1, new DefaultThreadFactory("nat-peer", true))
                .next();
        Credentials credentials = Invite.read(Path.of(arguments[0])).getCredentials();
        InetSocketAddress peer = new InetSocketAddress(InetAddress.ofLiteral(arguments[1]), PORT);
        QuicTransport transport =
                QuicTransport.bind(eventLoop, new InetSocketAddress(PORT), credentials, TransportOptions.DEFAULTS);
        if (arguments[2].equals("dial")) {
            CompletableFuture<Boolean> isConnected = new CompletableFuture<>();
            eventLoop.execute(() -> transport.dial(peer, link -> isConnected.complete(link != null)));
            System.exit(isConnected.join() ? 0 : DIAL_FAILED);
        }
        eventLoop.submit(() -> transport.listen(link -> {})).sync();
        System.out.println("listening");
        // The first line of input starts the punching, which repeats because the dialer's JVM needs time to start.
        while (System.in.read() >= 0) {
            var unused = eventLoop.scheduleWithFixedDelay(() -> transport.punchHole(peer), 0, 5, TimeUnit.SECONDS);
        }
    }
}
