package org.zinder.zircon.core.table;

import java.io.IOException;

/** The host's access to published pages. */
public interface PageSource {
    /** Starts to fetch a page, and returns at once. */
    void prefetchPage(PageAddress address);

    Page getPage(PageAddress address) throws IOException;
}
