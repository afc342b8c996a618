package org.zinder.zircon.core.collection;

import org.zinder.zircon.core.table.FieldReader;
import org.zinder.zircon.core.table.FieldWriter;

/** The sums over everything below a directory, or a change of them. Entries are files and empty directories. */
public record DirectoryTotals(long entryCount, long fileCount, long sizeBytes) {
    static final DirectoryTotals ZERO = new DirectoryTotals(0, 0, 0);

    static DirectoryTotals read(FieldReader reader) {
        return new DirectoryTotals(
                reader.readInt(Integer.MAX_VALUE), reader.readInt(Integer.MAX_VALUE), reader.readLong(Long.MAX_VALUE));
    }

    FieldWriter write(FieldWriter writer) {
        return writer.writeNumber(entryCount).writeNumber(fileCount).writeNumber(sizeBytes);
    }

    DirectoryTotals add(DirectoryTotals other) {
        return new DirectoryTotals(
                entryCount + other.entryCount, fileCount + other.fileCount, Math.addExact(sizeBytes, other.sizeBytes));
    }
}
