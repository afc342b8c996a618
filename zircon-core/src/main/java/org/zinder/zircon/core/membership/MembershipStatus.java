package org.zinder.zircon.core.membership;

/**
 * What the newest bulletin means for this node.
 *
 * @param bulletinSequence 0 if the node has no bulletin
 * @param stampKeyReplaced whether the node is a publisher whose invite holds a retired stamp key
 */
public record MembershipStatus(int bulletinSequence, boolean revoked, boolean stampKeyReplaced) {
    public static final MembershipStatus INITIAL = new MembershipStatus(0, false, false);
}
