package org.zinder.zircon.testbed.audit;

import org.zinder.zircon.testbed.audit.StemObserver.Observation;

/**
 * A message of {@code tunnel} that a stem node received from its predecessor, or sent to it.
 *
 * @param decoy whether it carries padding, which the stem node cannot see
 */
record StemEvent(long atNanos, Kind kind, Observation tunnel, boolean decoy) {
    /** Frames are sealed, so their kind follows from their direction and padded size. */
    enum Kind {
        OFFER,
        CLOSE,
        CANCEL,
        /** A probe or a single fetch. */
        SMALL_REQUEST,
        BATCH,
        /** A receipt or a refusal. */
        SMALL_REPLY,
        CHUNK
    }

    boolean isRequest() {
        return kind == Kind.SMALL_REQUEST || kind == Kind.BATCH;
    }

    boolean isReply() {
        return kind == Kind.SMALL_REPLY || kind == Kind.CHUNK;
    }
}
