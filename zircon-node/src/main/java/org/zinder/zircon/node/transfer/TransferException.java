package org.zinder.zircon.node.transfer;

import java.io.IOException;

/** A transfer failed for a reason that the caller can act on. A node's message contains no link, key or name. */
public final class TransferException extends IOException {
    private static final long serialVersionUID = 1;

    public enum Reason {
        /** The network has evidence that the content was never saved, or that too much of it is lost. */
        NOT_FOUND,
        /** A timeout, overload or partition, which says nothing about the content. */
        RETRY_LATER,
        /** The node's invite does not permit inserts. */
        NOT_PUBLISHER,
        /** The content differs from the one that the resume token covers. Publish it again without the token. */
        CONTENT_CHANGED
    }

    private final Reason reason;

    public TransferException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
