package org.zinder.zircon.core.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.file.ChunkCipher;

/** Cuts a sorted run of rows into pages that each fill most of a block after compression. */
final class PagePacker {
    private static final int TARGET_BYTES = ChunkCipher.BLOCK_BYTES * 97 / 100;
    private static final int MIN_FULL_BYTES = ChunkCipher.BLOCK_BYTES * 85 / 100;

    private final PageSink sink;
    private final @Nullable Function<List<Row>, byte[]> digestFunction;
    private final List<Row> pendingRows = new ArrayList<>();
    private final List<Supplier<Row>> references = new ArrayList<>();
    private long pendingBytes;
    private int estimatedRowCount = Integer.MAX_VALUE;
    private byte[] startKey;

    /** The first page's range starts at {@code startKey}. */
    PagePacker(PageSink sink, byte[] startKey, @Nullable Function<List<Row>, byte[]> digestFunction) {
        this.sink = sink;
        this.startKey = startKey;
        this.digestFunction = digestFunction;
    }

    /** Writes the pages, and returns the rows that refer to them, which are available once the sink is flushed. */
    List<Supplier<Row>> packRows(Cursor<Row> rows) throws IOException {
        for (Row row = rows.readNext(); row != null; row = rows.readNext()) {
            pendingRows.add(row);
            pendingBytes += Page.getExpandedSize(row);
            if (pendingBytes > 2L * Compression.MAX_EXPANDED_BYTES) {
                writePage();
            }
        }
        while (!pendingRows.isEmpty()) {
            writePage();
        }
        return references;
    }

    private void writePage() throws IOException {
        int maxRowCount = countRowsWithinExpandedLimit();
        int rowCount = Math.min(estimatedRowCount, maxRowCount);
        byte[] block = encodeRows(rowCount);
        if (block.length < MIN_FULL_BYTES && rowCount < maxRowCount) {
            rowCount = Math.min(scaleRowCount(rowCount, block), maxRowCount);
            block = encodeRows(rowCount);
        }
        // The last two pages get equal shares. Otherwise each insert into a full page would split off a tiny one.
        while (block.length > ChunkCipher.BLOCK_BYTES || leavesSmallRemainder(rowCount)) {
            if (rowCount == 1) {
                throw new IllegalArgumentException("a row of " + block.length + " bytes exceeds a block");
            }
            rowCount = block.length > ChunkCipher.BLOCK_BYTES
                    ? scaleRowCount(rowCount, block)
                    : Math.ceilDiv(pendingRows.size(), 2);
            block = encodeRows(rowCount);
        }
        estimatedRowCount = scaleRowCount(rowCount, block);
        finishPage(rowCount, sink.writePage(block));
    }

    private void finishPage(int rowCount, Supplier<PageAddress> address) {
        List<Row> rows = pendingRows.subList(0, rowCount);
        byte[] pageStartKey = startKey;
        byte[] digest = digestFunction == null ? new byte[0] : digestFunction.apply(rows);
        references.add(() -> PageReference.encodeRow(pageStartKey, address.get(), digest));
        if (rowCount < pendingRows.size()) {
            startKey = pendingRows.get(rowCount).getKey();
        }
        pendingBytes -= rows.stream().mapToLong(Page::getExpandedSize).sum();
        rows.clear();
    }

    private boolean leavesSmallRemainder(int rowCount) {
        return rowCount < pendingRows.size() && rowCount > Math.ceilDiv(pendingRows.size(), 2);
    }

    private int countRowsWithinExpandedLimit() {
        int rowCount = 0;
        long sizeBytes = 0;
        for (Row row : pendingRows) {
            sizeBytes += Page.getExpandedSize(row);
            if (sizeBytes > Compression.MAX_EXPANDED_BYTES) {
                break;
            }
            rowCount++;
        }
        return rowCount;
    }

    private byte[] encodeRows(int rowCount) {
        return Page.encodeRows(pendingRows.subList(0, rowCount));
    }

    private static int scaleRowCount(int rowCount, byte[] block) {
        return Math.clamp((long) rowCount * TARGET_BYTES / block.length, 1, Integer.MAX_VALUE);
    }
}
