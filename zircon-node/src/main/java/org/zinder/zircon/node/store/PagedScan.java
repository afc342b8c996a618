package org.zinder.zircon.node.store;

import java.sql.SQLException;

/** Reads the index in pages, so that no read transaction or pool thread is held for long. */
interface PagedScan {
    /** Returns whether the scan is finished. */
    boolean visitPage(ChunkIndex index) throws SQLException;
}
