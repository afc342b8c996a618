/**
 * Membership: the offline authority, the invites that it mints and the credentials that a node takes from one. A
 * member's id, role and color come only from a certificate that the authority signed, and no check reads a clock.
 */
@NullMarked
package org.zinder.zircon.node.identity;

import org.jspecify.annotations.NullMarked;
