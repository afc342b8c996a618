package org.zinder.zircon.core.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The copy-on-write update of one level: first its leaves, then its index pages. */
final class LevelUpdate {
    /** A level of at most this many leaves needs no index page, which saves its readers a round trip. */
    private static final int MAX_DIRECT_LEAF_COUNT = 12;

    private final Level level;
    private final PageSource source;
    private final PageSink sink;
    private final List<PageReference> leaves;
    private List<Supplier<Row>> newReferences = new ArrayList<>();
    private boolean hasIndex;

    LevelUpdate(Level level, PageSource source, PageSink sink) throws IOException {
        this.level = level;
        this.source = source;
        this.sink = sink;
        leaves = level.listLeaves(source, KeyRange.ALL, Integer.MAX_VALUE);
    }

    /** The range of {@code leafCount} leaves from the one that holds {@code key}, or all keys if there are no more. */
    KeyRange selectRange(byte[] key, long leafCount) {
        if (leaves.size() <= leafCount) {
            return KeyRange.ALL;
        }
        int firstIndex = findLeafIndex(key, 0);
        return getRange(firstIndex, (int) Math.min(leaves.size(), firstIndex + leafCount));
    }

    /**
     * Drops the rows in {@code droppedRange}, applies {@code changes}, and writes the leaves that this affects.
     *
     * @param digestFunction present for the lowest level only, which keeps no tombstones
     */
    void writeLeaves(SortedRows changes, KeyRange droppedRange, @Nullable Function<List<Row>, byte[]> digestFunction)
            throws IOException {
        boolean[] affected = findAffectedLeaves(changes.openCursor(), droppedRange);
        RunReader remainingChanges = new RunReader(changes.openCursor());
        for (int index = 0; index < affected.length; ) {
            if (!affected[index]) {
                newReferences.add(leaves.get(index++)::toRow);
                continue;
            }
            int firstIndex = index;
            while (index < affected.length && affected[index]) {
                index++;
            }
            KeyRange range = getRange(firstIndex, index);
            Cursor<Row> keptRows =
                    level.scanRows(source, range, 1).filter(row -> !droppedRange.containsKey(row.getKey()));
            Cursor<Row> rows = new MergeCursor(remainingChanges.readRun(range), keptRows)
                    .filter(row -> digestFunction == null || !row.isTombstone());
            newReferences.addAll(new PagePacker(sink, range.getStart(), digestFunction).packRows(rows));
        }
    }

    /** Requires the leaves to be saved. An index page is kept if its range still has the same leaves. */
    void writeIndex() throws IOException {
        hasIndex = newReferences.size() > MAX_DIRECT_LEAF_COUNT;
        if (!hasIndex) {
            return;
        }
        RunReader leafRows = new RunReader(Cursor.of(newReferences).map(Supplier::get));
        newReferences = new ArrayList<>();
        List<Row> pendingRows = new ArrayList<>();
        for (PageReference indexPage : level.hasIndex() ? level.references() : List.<PageReference>of()) {
            List<Row> rows = leafRows.readRun(indexPage.getRange()).readAll();
            if (hasSameRows(indexPage.readPage(source), rows)) {
                writeIndexPages(pendingRows);
                newReferences.add(indexPage::toRow);
            } else {
                pendingRows.addAll(rows);
            }
        }
        pendingRows.addAll(leafRows.readRun(KeyRange.ALL).readAll());
        writeIndexPages(pendingRows);
    }

    /** Requires the index pages to be saved. */
    Level toLevel() {
        return Level.ofRows(hasIndex, newReferences.stream().map(Supplier::get).toList());
    }

    private void writeIndexPages(List<Row> rows) throws IOException {
        if (!rows.isEmpty()) {
            newReferences.addAll(new PagePacker(sink, rows.getFirst().getKey(), null).packRows(Cursor.of(rows)));
            rows.clear();
        }
    }

    private static boolean hasSameRows(Page page, List<Row> rows) {
        return page.getRowCount() == rows.size()
                && IntStream.range(0, rows.size())
                        .allMatch(index -> Arrays.equals(
                                        page.getKey(index), rows.get(index).getKey())
                                && Arrays.equals(
                                        page.getRow(index).getValue(),
                                        rows.get(index).getValue()));
    }

    /** Also starts to fetch them. A level without leaves is treated as one affected, empty leaf. */
    private boolean[] findAffectedLeaves(Cursor<Row> changes, KeyRange droppedRange) throws IOException {
        if (leaves.isEmpty()) {
            return new boolean[] {true};
        }
        boolean[] affected = new boolean[leaves.size()];
        int leafIndex = 0;
        for (Row row = changes.readNext(); row != null; row = changes.readNext()) {
            leafIndex = findLeafIndex(row.getKey(), leafIndex);
            affected[leafIndex] = true;
        }
        for (int index = 0; index < affected.length; index++) {
            affected[index] |= leaves.get(index).getRange().overlapsRange(droppedRange);
            if (affected[index]) {
                source.prefetchPage(leaves.get(index).getAddress());
            }
        }
        return affected;
    }

    private int findLeafIndex(byte[] key, int firstIndex) {
        int index = firstIndex;
        while (!leaves.get(index).getRange().endsAfter(key)) {
            index++;
        }
        return index;
    }

    /** The first leaf also takes the keys before its range. */
    private KeyRange getRange(int firstIndex, int endIndex) {
        return new KeyRange(
                firstIndex == 0
                        ? new byte[0]
                        : leaves.get(firstIndex).getRange().getStart(),
                endIndex >= leaves.size()
                        ? null
                        : leaves.get(endIndex).getRange().getStart());
    }

    /** Divides one cursor among ascending ranges. */
    private static final class RunReader {
        private final Cursor<Row> rows;
        private @Nullable Row nextRow;

        RunReader(Cursor<Row> rows) throws IOException {
            this.rows = rows;
            nextRow = rows.readNext();
        }

        /** The remaining rows before the end of {@code range}. */
        Cursor<Row> readRun(KeyRange range) {
            return () -> {
                Row row = nextRow;
                if (row == null || !range.endsAfter(row.getKey())) {
                    return null;
                }
                nextRow = rows.readNext();
                return row;
            };
        }
    }
}
