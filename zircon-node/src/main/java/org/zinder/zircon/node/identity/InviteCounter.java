package org.zinder.zircon.node.identity;

/** Numbers the invites of ring nodes, which determines their colors. */
interface InviteCounter {
    /** Reserves {@code count} consecutive indexes and returns the first. */
    long reserve(int count);
}
