package org.zinder.zircon.core.wire;

/** Bytes from a peer are not a message of this protocol version. */
public final class MalformedMessageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedMessageException(String message) {
        super(message);
    }
}
