package org.zinder.zircon.core.message;

/** A step in moving a link to a new connection. The transport consumes it, so the protocol never receives one. */
public record RenewalMessage(Step step, long value) implements Message {
    /** The steps in their order. Only the last is sent on the new connection. */
    public enum Step {
        /** From the dialer: {@code value} is the id of the connection that it will open. */
        OFFER,

        /** From the acceptor: it expects that connection. */
        ACCEPT,

        /** The sender has written its last message to the old connection, and {@code value} on the link in all. */
        END,

        /** The sender has received all of those, so the other end may resume. */
        DRAINED
    }
}
