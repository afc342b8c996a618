package org.zinder.zircon.core.host;

import java.net.InetSocketAddress;
import java.util.List;
import org.zinder.zircon.core.model.Member;

/**
 * What a node takes from its invite.
 *
 * @param replicaCount k, the number of durable copies of each chunk; a multiple of {@link Color#COUNT}
 */
public record NodeSettings(Member self, List<InetSocketAddress> seeds, int replicaCount) {}
