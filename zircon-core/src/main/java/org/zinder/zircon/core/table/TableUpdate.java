package org.zinder.zircon.core.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Applies one batch of changes to a table. The changes enter the first level, and each level passes the rows of one key
 * range on to the next. That range rotates through the keys and is sized by the batch, so compaction is spread evenly
 * over all updates and none rewrites a whole large level.
 *
 * <p>Call {@link #writeLeaves}, {@link #writeIndex} and {@link #toTable}, and flush the sink in between.
 */
public final class TableUpdate {
    /**
     * A compaction rewrites one leaf of the receiving level for this many bytes of changes. A lower value makes updates
     * larger and the upper levels smaller ({@code journal/collections.md}).
     */
    private static final int CHANGE_BYTES_PER_LEAF = 3000;

    private static final int MIN_COMPACTED_LEAF_COUNT = 4;

    private final Table table;
    private final PageSource source;
    private final PageSink sink;
    private final List<LevelUpdate> levelUpdates = new ArrayList<>();
    private final List<byte[]> compactionKeys;

    /** Starts to fetch the table's index pages. */
    public TableUpdate(Table table, PageSource source, PageSink sink) {
        this.table = table;
        this.source = source;
        this.sink = sink;
        compactionKeys = new ArrayList<>(table.getCompactionKeys());
        table.prefetchReferences(source, KeyRange.ALL, Integer.MAX_VALUE);
    }

    public void writeLeaves(SortedRows changes) throws IOException {
        writeLeaves(changes, _ -> new byte[0]);
    }

    /** The reference to each leaf of the lowest level gets the result of {@code digestFunction} for its rows. */
    public void writeLeaves(SortedRows changes, Function<List<Row>, byte[]> digestFunction) throws IOException {
        for (Level level : table.getLevels()) {
            levelUpdates.add(new LevelUpdate(level, source, sink));
        }
        long leafCount = MIN_COMPACTED_LEAF_COUNT + sumSizes(changes.openCursor()) / CHANGE_BYTES_PER_LEAF;
        SortedRows incomingRows = changes;
        for (int index = 0; index + 1 < levelUpdates.size(); index++) {
            KeyRange range = levelUpdates.get(index + 1).selectRange(compactionKeys.get(index + 1), leafCount);
            compactionKeys.set(index + 1, Objects.requireNonNullElse(range.getEnd(), new byte[0]));
            SortedRows rows = incomingRows;
            Level level = table.getLevels().get(index);
            levelUpdates
                    .get(index)
                    .writeLeaves(() -> rows.openCursor().filter(row -> !range.containsKey(row.getKey())), range, null);
            incomingRows = () -> new MergeCursor(
                    rows.openCursor().filter(row -> range.containsKey(row.getKey())), level.scanRows(source, range, 1));
        }
        levelUpdates.getLast().writeLeaves(incomingRows, KeyRange.NONE, digestFunction);
    }

    public void writeIndex() throws IOException {
        for (LevelUpdate update : levelUpdates) {
            update.writeIndex();
        }
    }

    public Table toTable() {
        return new Table(levelUpdates.stream().map(LevelUpdate::toLevel).toList(), compactionKeys);
    }

    private static long sumSizes(Cursor<Row> rows) throws IOException {
        long sizeBytes = 0;
        for (Row row = rows.readNext(); row != null; row = rows.readNext()) {
            sizeBytes += Page.getExpandedSize(row);
        }
        return sizeBytes;
    }
}
