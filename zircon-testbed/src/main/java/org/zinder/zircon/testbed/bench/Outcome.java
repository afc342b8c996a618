package org.zinder.zircon.testbed.bench;

/** How a request ended. */
public enum Outcome {
    /** The expected bytes arrived, or the write was acknowledged. */
    OK,
    RETRY_LATER,
    /** False, unless the fetch began before another host's insert of the item was acknowledged. */
    NOT_FOUND,
    WRONG_BYTES,
    /** A timeout, an aborted body, an unexpected status or a connection failure, at a node that still runs. */
    ERROR,
    /** The client's own node crashed. Its reader left with it, so the request is in no percentile. */
    CLIENT_CRASHED;

    boolean isViolation() {
        return this == NOT_FOUND || this == WRONG_BYTES;
    }
}
