package org.zinder.zircon.core.table;

import java.io.IOException;
import java.util.function.Supplier;

/** The host's publisher of new pages. */
public interface PageSink {
    /** Queues a page of at most one block. Its address is available after the next {@link #flushPages}. */
    Supplier<PageAddress> writePage(byte[] block) throws IOException;

    /** Returns once all queued pages are saved. */
    void flushPages() throws IOException;
}
