package org.zinder.zircon.core.table;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Merges two sorted cursors. Of two rows with the same key it returns the newer one. */
final class MergeCursor implements Cursor<Row> {
    private final Cursor<Row> newerRows;
    private final Cursor<Row> olderRows;
    private @Nullable Row newerRow;
    private @Nullable Row olderRow;

    /** How the two current rows compare. A cursor advances only when the next row is requested, since that may fetch. */
    private int order;

    MergeCursor(Cursor<Row> newerRows, Cursor<Row> olderRows) {
        this.newerRows = newerRows;
        this.olderRows = olderRows;
    }

    @Override
    public @Nullable Row readNext() throws IOException {
        if (order <= 0) {
            newerRow = newerRows.readNext();
        }
        if (order >= 0) {
            olderRow = olderRows.readNext();
        }
        order = newerRow == null ? 1 : olderRow == null ? -1 : Row.KEY_ORDER.compare(newerRow, olderRow);
        return order <= 0 ? newerRow : olderRow;
    }
}
