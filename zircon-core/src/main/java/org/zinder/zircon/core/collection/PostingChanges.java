package org.zinder.zircon.core.collection;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.table.Cursor;
import org.zinder.zircon.core.table.Row;
import org.zinder.zircon.core.table.SortedRows;

/** The postings that an edition adds and removes, in four bytes each, since a first edition has tens of millions. */
final class PostingChanges {
    private static final byte[] NO_VALUE = {};

    private final Map<ByteBuffer, ChangeList> listsByPrefix = new HashMap<>();

    /** Each code is a document id shifted left by one bit, plus 1 for a removal, and offset to sort as signed. */
    private static final class ChangeList {
        final byte[] prefix;
        int[] codes = new int[1];
        int count;

        ChangeList(byte[] prefix) {
            this.prefix = prefix;
        }

        Row getRow(int index) {
            int code = codes[index] - Integer.MIN_VALUE;
            return new Row(SearchRows.encodePostingKey(prefix, code >>> 1), (code & 1) == 1 ? null : NO_VALUE);
        }
    }

    /** Each pair of {@code prefix} and {@code documentId} may be recorded once. */
    void recordChange(byte[] prefix, int documentId, boolean isRemoval) {
        ChangeList list = listsByPrefix.computeIfAbsent(ByteBuffer.wrap(prefix), _ -> new ChangeList(prefix));
        if (list.count == list.codes.length) {
            list.codes = Arrays.copyOf(list.codes, 2 * list.count);
        }
        list.codes[list.count++] = (documentId << 1) + (isRemoval ? 1 : 0) + Integer.MIN_VALUE;
    }

    SortedRows sortRows() {
        List<ChangeList> lists = new ArrayList<>(listsByPrefix.values());
        lists.sort((left, right) -> Arrays.compareUnsigned(left.prefix, right.prefix));
        lists.forEach(list -> Arrays.sort(list.codes, 0, list.count));
        return () -> new Cursor<>() {
            private int listIndex;
            private int codeIndex;

            @Override
            public @Nullable Row readNext() {
                if (listIndex < lists.size() && codeIndex == lists.get(listIndex).count) {
                    listIndex++;
                    codeIndex = 0;
                }
                return listIndex < lists.size() ? lists.get(listIndex).getRow(codeIndex++) : null;
            }
        };
    }
}
