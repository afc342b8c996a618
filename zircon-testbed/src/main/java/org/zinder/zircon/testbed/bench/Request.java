package org.zinder.zircon.testbed.bench;

import java.time.Duration;
import org.zinder.zircon.testbed.load.RequestKind;

/**
 * One scheduled request.
 *
 * @param startOffset the scheduled start, from the start of the run; negative in the warm-up
 * @param offsetBytes the first byte that a seek reads
 * @param reread whether a request of a cold kind reads content that a path cache may hold
 */
record Request(Duration startOffset, RequestKind kind, Item item, long offsetBytes, boolean reread) {
    /** Reads all of {@code item}, outside any schedule. */
    static Request createRead(Item item) {
        return new Request(
                Duration.ZERO, item.link() == null ? RequestKind.CHUNK : RequestKind.DOCUMENT, item, 0, false);
    }

    long getLengthBytes() {
        return kind == RequestKind.SEEK ? CorpusPlan.MEGABYTE : item.sizeBytes();
    }
}
