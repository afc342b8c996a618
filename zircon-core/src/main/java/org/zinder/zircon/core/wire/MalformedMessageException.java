package org.zinder.zircon.core.wire;

/** Bytes from a peer are not a message of this protocol version. */
public sealed class MalformedMessageException extends RuntimeException permits UnknownVariantException {
    private static final long serialVersionUID = 1;

    public MalformedMessageException(String message) {
        super(message);
    }
}
