package org.zinder.zircon.testbed.protocol;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.host.Transport;
import org.zinder.zircon.core.model.Addressee;

/** Shows a host what it would see if the node at one address forwarded its datagrams to another. */
public final class ForwardedDials {
    private ForwardedDials() {}

    @SuppressWarnings("unchecked")
    static Host wrapHost(Host host, InetSocketAddress forwarder, InetSocketAddress target) {
        return replaceTransport(host, (_, method, arguments) -> {
            if (!method.getName().equals("dial") || !arguments[0].equals(forwarder)) {
                return method.invoke(host.transport(), arguments);
            }
            Consumer<Link> callback = (Consumer<Link>) arguments[2];
            host.transport()
                    .dial(
                            target,
                            (Addressee) arguments[1],
                            link -> callback.accept(link == null ? null : replaceAddress(link, forwarder)));
            return null;
        });
    }

    public static Host replaceTransport(Host host, InvocationHandler handler) {
        Transport transport = createProxy(Transport.class, handler);
        return new Host(
                host.scheduler(), host.random(), transport, host.cryptography(), host.chunkStore(), host.stateStore());
    }

    static Link replaceAddress(Link link, InetSocketAddress address) {
        return createProxy(
                Link.class,
                (_, method, arguments) ->
                        method.getName().equals("getRemoteAddress") ? address : method.invoke(link, arguments));
    }

    static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
