package org.zinder.zircon.core.collection;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.table.Cursor;

/** Set operations on cursors of ascending document ids. */
final class SortedIds {
    private SortedIds() {}

    static Cursor<Integer> intersectIds(Cursor<Integer> leftIds, Cursor<Integer> rightIds) {
        return () -> {
            Integer left = leftIds.readNext();
            Integer right = left == null ? null : rightIds.readNext();
            while (left != null && right != null) {
                if (left < right) {
                    left = leftIds.readNext();
                } else if (right < left) {
                    right = rightIds.readNext();
                } else {
                    return left;
                }
            }
            return null;
        };
    }

    /** Reads the id after the returned one only when it is asked for, since that may take a fetch. */
    static Cursor<Integer> uniteIds(Cursor<Integer> leftIds, Cursor<Integer> rightIds) {
        return new Cursor<>() {
            private @Nullable Integer left = -1;
            private @Nullable Integer right = -1;
            private int previous = -1;

            @Override
            public @Nullable Integer readNext() throws IOException {
                left = left != null && left == previous ? leftIds.readNext() : left;
                right = right != null && right == previous ? rightIds.readNext() : right;
                Integer next = left == null || (right != null && right < left) ? right : left;
                previous = next == null ? previous : next;
                return next;
            }
        };
    }
}
