package org.zinder.zircon.core.table;

import java.io.IOException;
import java.util.List;

/** Rows with distinct keys, which can be read in ascending order more than once. */
@FunctionalInterface
public interface SortedRows {
    Cursor<Row> openCursor() throws IOException;

    /** Sorts {@code rows} in place. */
    static SortedRows sortRows(List<Row> rows) {
        rows.sort(Row.KEY_ORDER);
        return () -> Cursor.of(rows);
    }
}
