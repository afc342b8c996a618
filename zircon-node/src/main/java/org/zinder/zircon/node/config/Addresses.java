package org.zinder.zircon.node.config;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Socket addresses as {@code HOST:PORT}, with an IPv6 literal in brackets. */
public final class Addresses {
    private static final Pattern HOST_AND_PORT =
            Pattern.compile("(?:\\[(?<ipv6>[0-9a-fA-F:.]{2,45})]|(?<host>[\\w.-]{1,253})):(?<port>\\d{1,5})");
    private static final Pattern LIST_ELEMENT = Pattern.compile("[^,\\s]+");
    private static final int MAX_PORT = 65_535;

    private Addresses() {}

    /** Parses {@code text} without a DNS lookup. The result is unresolved. */
    public static InetSocketAddress parseUnresolved(String text) {
        Matcher matcher = HOST_AND_PORT.matcher(text.strip());
        if (!matcher.matches() || Integer.parseInt(matcher.group("port")) > MAX_PORT) {
            throw new ConfigException("'" + text + "' is not HOST:PORT with a port up to " + MAX_PORT
                    + ", such as 127.0.0.1:7477 or [::1]:7477");
        }
        String host = matcher.group("ipv6") != null ? matcher.group("ipv6") : matcher.group("host");
        return InetSocketAddress.createUnresolved(host, Integer.parseInt(matcher.group("port")));
    }

    /** Parses a list of unresolved addresses to dial, separated by commas or spaces. */
    public static List<InetSocketAddress> parseSeeds(String text) {
        List<InetSocketAddress> seeds = LIST_ELEMENT
                .matcher(text)
                .results()
                .map(element -> parseUnresolved(element.group()))
                .toList();
        if (seeds.stream().anyMatch(seed -> seed.getPort() == 0)) {
            throw new ConfigException("the port of a seed must be between 1 and " + MAX_PORT + ", got 0");
        }
        return seeds;
    }

    /** Parses {@code text} and resolves its host. */
    public static InetSocketAddress parse(String text) {
        InetSocketAddress unresolved = parseUnresolved(text);
        InetSocketAddress address = new InetSocketAddress(unresolved.getHostString(), unresolved.getPort());
        if (address.isUnresolved()) {
            throw new ConfigException("host '" + unresolved.getHostString() + "' does not resolve to an IP address");
        }
        return address;
    }

    public static String format(InetSocketAddress address) {
        return NetUtil.toSocketAddressString(address);
    }
}
