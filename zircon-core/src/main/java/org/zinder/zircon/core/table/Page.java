package org.zinder.zircon.core.table;

import static org.zinder.zircon.core.file.MalformedContentException.require;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The decoded rows of one block, in ascending order. They share one array, since a page can have 40,000 of them. */
public final class Page {
    /** Charged for each row against {@link Compression#MAX_EXPANDED_BYTES}. It covers the row's encoded lengths. */
    private static final int ROW_OVERHEAD_BYTES = 8;

    private static final int MAX_FIELD_BYTES = 16_382;

    private final byte[] bytes;

    /** Key {@code i} starts at index {@code 2 * i}, and its value at {@code 2 * i + 1}. */
    private final int[] offsets;

    private final BitSet tombstones = new BitSet();

    /** Decodes and validates {@code block}, or throws {@link MalformedContentException}. */
    public Page(byte[] block) {
        FieldReader reader = new FieldReader(Compression.expandBytes(block, 0));
        int rowCount = reader.readInt(Compression.MAX_EXPANDED_BYTES / ROW_OVERHEAD_BYTES);
        require(rowCount > 0, "a page of the collection is empty");
        offsets = new int[2 * rowCount + 1];
        int[] sharedLengths = readLengths(reader, rowCount);
        bytes = new byte[offsets[2 * rowCount]];
        for (int index = 0; index < rowCount; index++) {
            int start = offsets[2 * index];
            int suffixStart = start + sharedLengths[index];
            reader.readRaw(bytes, suffixStart, offsets[2 * index + 1] - suffixStart);
            if (index > 0) {
                System.arraycopy(bytes, offsets[2 * index - 2], bytes, start, sharedLengths[index]);
                require(
                        compareKey(index - 1, bytes, start, offsets[2 * index + 1]) < 0,
                        "the rows of a page of the collection are not sorted");
            }
        }
        for (int index = 1; index < offsets.length; index += 2) {
            reader.readRaw(bytes, offsets[index], offsets[index + 1] - offsets[index]);
        }
    }

    /** Fills {@link #offsets}, and returns how many leading bytes each key shares with the previous one. */
    private int[] readLengths(FieldReader reader, int rowCount) {
        int[] sharedLengths = new int[rowCount];
        int keyLength = 0;
        for (int index = 0; index < rowCount; index++) {
            sharedLengths[index] = reader.readInt(keyLength);
            keyLength = sharedLengths[index] + reader.readInt(MAX_FIELD_BYTES - sharedLengths[index]);
            int valueCode = reader.readInt(MAX_FIELD_BYTES + 1);
            if (valueCode == 0) {
                tombstones.set(index);
            }
            offsets[2 * index + 1] = offsets[2 * index] + keyLength;
            offsets[2 * index + 2] = offsets[2 * index + 1] + Math.max(0, valueCode - 1);
            require(
                    offsets[2 * index + 2] <= Compression.MAX_EXPANDED_BYTES,
                    "the rows of a page of the collection exceed 512 KiB");
        }
        return sharedLengths;
    }

    /** Lengths, keys and values are stored apart, which compresses better. The result may exceed a block. */
    static byte[] encodeRows(List<Row> rows) {
        FieldWriter lengths = new FieldWriter().writeNumber(rows.size());
        FieldWriter keys = new FieldWriter();
        FieldWriter values = new FieldWriter();
        byte[] previousKey = {};
        for (Row row : rows) {
            int sharedLength = Math.max(0, Arrays.mismatch(previousKey, row.getKey()));
            lengths.writeNumber(sharedLength)
                    .writeNumber(row.getKey().length - sharedLength)
                    .writeNumber(row.isTombstone() ? 0 : row.getValue().length + 1L);
            keys.writeRaw(row.getKey(), sharedLength);
            values.writeRaw(row.getValue(), 0);
            previousKey = row.getKey();
        }
        return Compression.compressBytes(lengths.writeRaw(keys.toBytes(), 0)
                .writeRaw(values.toBytes(), 0)
                .toBytes());
    }

    static int getExpandedSize(Row row) {
        return row.getKey().length + row.getValue().length + ROW_OVERHEAD_BYTES;
    }

    public int getRowCount() {
        return offsets.length / 2;
    }

    public Row getRow(int index) {
        return new Row(
                getKey(index),
                tombstones.get(index)
                        ? null
                        : Arrays.copyOfRange(bytes, offsets[2 * index + 1], offsets[2 * index + 2]));
    }

    byte[] getKey(int index) {
        return Arrays.copyOfRange(bytes, offsets[2 * index], offsets[2 * index + 1]);
    }

    /** The index of the first row whose key is not before {@code key}, or the row count. */
    int findRowIndex(byte[] key) {
        int low = 0;
        int high = getRowCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareKey(middle, key, 0, key.length) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int compareKey(int index, byte[] other, int otherStart, int otherEnd) {
        return Arrays.compareUnsigned(bytes, offsets[2 * index], offsets[2 * index + 1], other, otherStart, otherEnd);
    }
}
