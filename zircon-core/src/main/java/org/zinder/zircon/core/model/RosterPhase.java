package org.zinder.zircon.core.model;

/** What a node knows of the members of its network. */
public enum RosterPhase {
    /** It has not heard of any roster. Its network, if new, is still too small to save a chunk. */
    NEW,
    /** It trusts the size test until it has a roster: in a new network, or after an upgrade or a stated node count. */
    FOUNDING,
    /** It knows that the network has rosters, and has none of its own yet. */
    JOINING,
    ESTABLISHED
}
