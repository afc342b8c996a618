package org.zinder.zircon.core.table;

import static org.zinder.zircon.core.file.MalformedContentException.require;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sorted sequence of leaf pages.
 *
 * @param hasIndex whether {@code references} name index pages, whose rows name the leaves, and not the leaves
 */
public record Level(boolean hasIndex, List<PageReference> references) {
    static final Level EMPTY = new Level(false, List.of());

    static Level ofRows(boolean hasIndex, List<Row> rows) {
        List<PageReference> references = new ArrayList<>();
        for (int index = 0; index < rows.size(); index++) {
            references.add(new PageReference(
                    rows.get(index),
                    index + 1 < rows.size() ? rows.get(index + 1).getKey() : null));
            require(!references.getLast().getRange().isEmpty(), "the pages of the collection are not sorted");
        }
        return new Level(hasIndex, List.copyOf(references));
    }

    static Level read(FieldReader reader) {
        boolean hasIndex = reader.readInt(1) == 1;
        List<Row> rows = new ArrayList<>();
        for (int count = reader.readInt(Integer.MAX_VALUE); count > 0; count--) {
            rows.add(new Row(reader.readBytes(), reader.readBytes()));
        }
        return ofRows(hasIndex, rows);
    }

    void write(FieldWriter writer) {
        writer.writeNumber(hasIndex ? 1 : 0).writeNumber(references.size());
        for (PageReference reference : references) {
            Row row = reference.toRow();
            writer.writeBytes(row.getKey()).writeBytes(row.getValue());
        }
    }

    /** Starts to fetch the first {@code maxCount} of the {@code references} that overlap {@code range}. */
    void prefetchReferences(PageSource source, KeyRange range, int maxCount) {
        findReferences(range).limit(maxCount).forEach(reference -> source.prefetchPage(reference.getAddress()));
    }

    /** The first {@code maxCount} leaves that overlap {@code range}. */
    public List<PageReference> listLeaves(PageSource source, KeyRange range, int maxCount) throws IOException {
        return listLeaves(source, range, maxCount, Integer.MAX_VALUE);
    }

    /** As above, but ends after {@code maxIndexPageCount} index pages. */
    List<PageReference> listLeaves(PageSource source, KeyRange range, int maxCount, int maxIndexPageCount)
            throws IOException {
        if (!hasIndex) {
            return findReferences(range).limit(maxCount).toList();
        }
        List<PageReference> leaves = new ArrayList<>();
        for (PageReference indexPage :
                findReferences(range).limit(maxIndexPageCount).toList()) {
            if (leaves.size() == maxCount) {
                break;
            }
            Page page = indexPage.readPage(source);
            int index = Math.max(0, page.findRowIndex(KeyRange.getSuccessor(range.getStart())) - 1);
            for (;
                    index < page.getRowCount() && leaves.size() < maxCount && range.endsAfter(page.getKey(index));
                    index++) {
                boolean isLast = index + 1 == page.getRowCount();
                leaves.add(new PageReference(
                        page.getRow(index), isLast ? indexPage.getRange().getEnd() : page.getKey(index + 1)));
            }
        }
        return leaves;
    }

    /** The rows in {@code range}, tombstones included. The cursor keeps {@code readAheadCount} leaves requested. */
    public Cursor<Row> scanRows(PageSource source, KeyRange range, int readAheadCount) {
        return new Cursor<>() {
            private KeyRange remainingRange = range;
            private @Nullable Page page;
            private int rowIndex;

            @Override
            public @Nullable Row readNext() throws IOException {
                while (page == null || rowIndex == page.getRowCount()) {
                    // Waiting for a second index page would delay the rows that the first one locates.
                    List<PageReference> leaves = listLeaves(source, remainingRange, readAheadCount, 1);
                    if (leaves.isEmpty()) {
                        return null;
                    }
                    leaves.forEach(leaf -> source.prefetchPage(leaf.getAddress()));
                    page = leaves.getFirst().readPage(source);
                    rowIndex = page.findRowIndex(remainingRange.getStart());
                    remainingRange = remainingRange.skipRange(leaves.getFirst().getRange());
                }
                Row row = page.getRow(rowIndex++);
                return range.endsAfter(row.getKey()) ? row : null;
            }
        };
    }

    private Stream<PageReference> findReferences(KeyRange range) {
        return references.stream().filter(reference -> reference.getRange().overlapsRange(range));
    }
}
