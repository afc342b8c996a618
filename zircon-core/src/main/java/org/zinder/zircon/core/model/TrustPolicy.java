package org.zinder.zircon.core.model;

import java.util.List;

/** The authority's changes to the keys that a node accepts. Implementations are immutable. */
public interface TrustPolicy {
    boolean isRevoked(NodeId id);

    /** The public keys that have replaced the network's first stamp key, oldest first. The last is the current one. */
    List<Opaque> stampKeys();

    /** If not, the last stamp key is retired too. */
    default boolean hasCurrentStampKey() {
        return true;
    }
}
