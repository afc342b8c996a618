package org.zinder.zircon.core.model;

/**
 * A candidate for a guard.
 *
 * @param addressProof the node's own signature of its address, so that no other member can forward its datagrams
 * @param guardLoad see {@code ContactNotice}
 */
public record SignedContact(Contact contact, Opaque addressProof, int guardLoad) {}
