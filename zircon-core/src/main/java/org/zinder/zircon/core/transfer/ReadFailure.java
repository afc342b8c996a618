package org.zinder.zircon.core.transfer;

import org.zinder.zircon.core.file.MalformedContentException;

/** Why a part of a file cannot be read. */
public sealed interface ReadFailure {
    /** What the network answered. Both kinds of not-found rest on evidence of absence. */
    enum Unavailable implements ReadFailure {
        ROOT_NOT_FOUND,
        /** More chunks of a stripe are absent than its parity replaces. */
        STRIPE_NOT_FOUND,
        RETRY_LATER
    }

    record Malformed(MalformedContentException exception) implements ReadFailure {}
}
