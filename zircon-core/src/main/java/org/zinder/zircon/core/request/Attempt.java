package org.zinder.zircon.core.request;

import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.KeyPath;

/** One submission of a request through one tunnel. */
final class Attempt {
    final Request request;
    final RequestTable table;
    final ColorSet allowedColors;
    /** How the exit finds the chunk. */
    final KeyPath path;

    final long sentAtNanos;
    /** When the answer would arrive if nothing queued, or for an insert when its receipt is due. */
    final long readyAtNanos;

    /** When the answer is expected, by the latest {@link Forecast}. */
    long expectedAtNanos;

    /** The most fetches that have competed with this one for the downlink. */
    int concurrentCount;

    /** When the exit confirmed the receipt of an insert, or -1. */
    long acknowledgedAtNanos = -1;

    Attempt(
            Request request,
            RequestTable table,
            ColorSet allowedColors,
            KeyPath path,
            long sentAtNanos,
            long readyAtNanos) {
        this.request = request;
        this.table = table;
        this.allowedColors = allowedColors;
        this.path = path;
        this.sentAtNanos = sentAtNanos;
        this.readyAtNanos = readyAtNanos;
        this.expectedAtNanos = readyAtNanos;
    }

    /** The answer has arrived, although it may wait for the key with which to verify it. */
    void markAnswered() {
        expectedAtNanos = 0;
    }

    boolean isAnswered() {
        return expectedAtNanos == 0;
    }
}
