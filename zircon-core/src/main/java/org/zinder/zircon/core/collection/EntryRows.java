package org.zinder.zircon.core.collection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.zinder.zircon.core.file.MalformedContentException.require;

import java.util.Arrays;
import java.util.Objects;
import org.zinder.zircon.core.file.EntryPaths;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.core.file.FileLayout;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.table.FieldReader;
import org.zinder.zircon.core.table.FieldWriter;
import org.zinder.zircon.core.table.KeyRange;
import org.zinder.zircon.core.table.Row;

/**
 * The rows of the entry table. A key is the path with a zero byte before its last name, so the children of a directory
 * are adjacent, and so is everything below it.
 *
 * <pre>
 * a/ 0 b.pdf   a file
 * a/ 0 c/      the totals of a subdirectory
 * a/c/ 0       an empty directory that was published as such
 * </pre>
 */
final class EntryRows {
    private EntryRows() {}

    static byte[] encodeEntryKey(String path) {
        return encodeKey(path, path.lastIndexOf('/') + 1);
    }

    /** {@code prefix} is the directory's path with its trailing slash. */
    static byte[] encodeDirectoryKey(String prefix) {
        return encodeKey(prefix, prefix.lastIndexOf('/', prefix.length() - 2) + 1);
    }

    static KeyRange getChildRange(String prefix) {
        return KeyRange.ofPrefix(encodeKey(prefix, prefix.length()));
    }

    static byte[] encodeKey(String path, int nameIndex) {
        return (path.substring(0, nameIndex) + '\0' + path.substring(nameIndex)).getBytes(UTF_8);
    }

    static boolean isDirectoryRow(Row row) {
        return row.getKey().length > 0 && row.getKey()[row.getKey().length - 1] == '/';
    }

    static String decodePath(Row row) {
        String path = new String(row.getKey(), UTF_8).replace("\0", "");
        require(EntryPaths.isValid(path), EntryPaths.RULES);
        require(
                Arrays.equals(row.getKey(), isDirectoryRow(row) ? encodeDirectoryKey(path) : encodeEntryKey(path)),
                "the collection has an invalid entry key");
        return path;
    }

    static Row encodeEntry(CollectionEntry entry, int documentId) {
        FileEntry file = entry.file();
        FieldWriter value = new FieldWriter().writeNumber(documentId).writeNumber(file.sizeBytes());
        if (file.sizeBytes() > 0) {
            value.writeLink(Objects.requireNonNull(file.source(), "a non-empty entry needs a source"))
                    .writeNumber(file.offset());
            value.writeBytes(entry.hash() == null ? new byte[0] : entry.hash().toBytes());
        }
        return new Row(
                encodeEntryKey(file.path()), entry.description().write(value).toBytes());
    }

    static int decodeDocumentId(Row row) {
        return new FieldReader(row.getValue()).readInt(Integer.MAX_VALUE);
    }

    static CollectionEntry decodeEntry(Row row) {
        String path = decodePath(row);
        FieldReader value = new FieldReader(row.getValue());
        var _ = value.readInt(Integer.MAX_VALUE);
        long sizeBytes = value.readLong(path.endsWith("/") ? 0 : FileLayout.MAX_SIZE_BYTES);
        if (sizeBytes == 0) {
            return new CollectionEntry(new FileEntry(path, 0, 0), null, Description.read(value));
        }
        FileLink source = value.readLink();
        FileEntry file = new FileEntry(path, value.readLong(FileLayout.MAX_SIZE_BYTES - sizeBytes), sizeBytes, source);
        byte[] hash = value.readBytes();
        return new CollectionEntry(file, hash.length == 0 ? null : new ContentHash(hash), Description.read(value));
    }

    static DirectoryTotals decodeTotals(Row row) {
        return DirectoryTotals.read(new FieldReader(row.getValue()));
    }

    static ListingItem decodeListingItem(Row row) {
        if (!isDirectoryRow(row)) {
            return decodeEntry(row).toListingItem();
        }
        DirectoryTotals totals = decodeTotals(row);
        return new ListingItem(decodePath(row), totals.sizeBytes(), totals.fileCount(), Description.NONE);
    }
}
