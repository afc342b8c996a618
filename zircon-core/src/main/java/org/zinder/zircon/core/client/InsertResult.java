package org.zinder.zircon.core.client;

/** The outcome of an insert. */
public enum InsertResult {
    /** k nodes of the key's neighborhood have a durable copy ({@code ack-after-k}). */
    SAVED,
    RETRY_LATER,
    /** Coordinators of two colors found no space for k copies. */
    NETWORK_FULL
}
