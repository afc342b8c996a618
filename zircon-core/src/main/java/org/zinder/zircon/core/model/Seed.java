package org.zinder.zircon.core.model;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * A node to join through.
 *
 * @param address may be an unresolved host name
 * @param identity null if the invite does not say which member runs at {@code address}
 */
public record Seed(InetSocketAddress address, @Nullable Identity identity) {
    /** The member that is expected to answer. Dialing the seed verifies it. */
    public record Identity(NodeId id, Color color) {
        public static Identity of(Member member) {
            return new Identity(member.id(), member.color());
        }
    }

    public boolean hasColor(Color color) {
        return identity != null && identity.color() == color;
    }
}
