package org.zinder.zircon.core.table;

import static org.zinder.zircon.core.file.MalformedContentException.require;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** A log-structured merge tree: levels from the newest and smallest to the oldest, all of which are read in parallel. */
public final class Table {
    private static final int MAX_LEVEL_COUNT = 4;

    private final List<Level> levels;
    private final List<byte[]> compactionKeys;

    /** The next compaction into level {@code i} starts at element {@code i} of {@code compactionKeys}. */
    Table(List<Level> levels, List<byte[]> compactionKeys) {
        this.levels = List.copyOf(levels);
        this.compactionKeys = List.copyOf(compactionKeys);
    }

    public static Table createEmpty(int levelCount) {
        return new Table(Collections.nCopies(levelCount, Level.EMPTY), Collections.nCopies(levelCount, new byte[0]));
    }

    public static Table read(FieldReader reader) {
        List<Level> levels = new ArrayList<>();
        List<byte[]> compactionKeys = new ArrayList<>();
        for (int count = reader.readInt(MAX_LEVEL_COUNT); count > 0; count--) {
            compactionKeys.add(reader.readBytes());
            levels.add(Level.read(reader));
        }
        require(!levels.isEmpty(), "a table of the collection has no level");
        return new Table(levels, compactionKeys);
    }

    public void write(FieldWriter writer) {
        writer.writeNumber(levels.size());
        for (int index = 0; index < levels.size(); index++) {
            levels.get(index).write(writer.writeBytes(compactionKeys.get(index)));
        }
    }

    public List<Level> getLevels() {
        return levels;
    }

    List<byte[]> getCompactionKeys() {
        return compactionKeys;
    }

    public boolean hasPages() {
        return levels.stream().anyMatch(level -> !level.references().isEmpty());
    }

    /** Starts the first fetch that a read of {@code range} needs, for up to {@code maxCount} pages of each level. */
    public void prefetchReferences(PageSource source, KeyRange range, int maxCount) {
        levels.forEach(level -> level.prefetchReferences(source, range, maxCount));
    }

    /** Waits for one round of index pages, and starts to fetch the first {@code maxCount} leaves per range and level. */
    public void prefetchLeaves(PageSource source, List<KeyRange> ranges, int maxCount) throws IOException {
        ranges.forEach(range -> prefetchReferences(source, range, 1));
        for (Level level : levels) {
            for (KeyRange range : ranges) {
                level.listLeaves(source, range, maxCount, 1).forEach(leaf -> source.prefetchPage(leaf.getAddress()));
            }
        }
    }

    /** The rows in {@code range}. The cursor keeps {@code readAheadCount} leaves of each level requested. */
    public Cursor<Row> scanRows(PageSource source, KeyRange range, int readAheadCount) throws IOException {
        prefetchLeaves(source, List.of(range), readAheadCount);
        return levels.stream()
                .map(level -> level.scanRows(source, range, readAheadCount))
                .reduce(MergeCursor::new)
                .orElseThrow()
                .filter(row -> !row.isTombstone());
    }

    public Optional<Row> findFirstRow(PageSource source, KeyRange range) throws IOException {
        return hasPages() ? Optional.ofNullable(scanRows(source, range, 1).readNext()) : Optional.empty();
    }
}
