package org.zinder.zircon.core.model;

/** The facts that the network's authority certified about a key. The color of a {@link Role#READER} is unused. */
public record Member(NodeId id, Role role, Color color) {
    public long getLocation() {
        return id.location();
    }
}
