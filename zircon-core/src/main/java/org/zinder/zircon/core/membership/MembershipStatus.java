package org.zinder.zircon.core.membership;

/**
 * What the newest bulletin means for this node.
 *
 * @param bulletinSequence 0 if the node has no bulletin
 * @param stampKeyReplaced whether the node is a publisher whose invite holds a retired stamp key
 * @param bulletinConflict whether the node has bulletins of which none supersedes the others
 */
public record MembershipStatus(
        int bulletinSequence, boolean revoked, boolean stampKeyReplaced, boolean bulletinConflict) {
    public static final MembershipStatus INITIAL = new MembershipStatus(0, false, false, false);
}
