package org.zinder.zircon.core.collection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.zinder.zircon.core.file.MalformedContentException.require;

import java.nio.ByteBuffer;
import org.zinder.zircon.core.file.EntryPaths;
import org.zinder.zircon.core.file.FileLayout;
import org.zinder.zircon.core.table.FieldReader;
import org.zinder.zircon.core.table.FieldWriter;
import org.zinder.zircon.core.table.Row;

/**
 * The rows of the search index. A document is a file's {@link ListingItem} under a 32-bit id. A posting has no value,
 * and its key is a term or a content hash, followed by the id of a document that has it.
 */
final class SearchRows {
    /** The number of leaves that a scan of all documents keeps requested. */
    static final int SCAN_READ_AHEAD_COUNT = 24;

    /** A collision only makes a publisher send a file again, because the entry has the whole hash. */
    private static final int HASH_PREFIX_BYTES = 6;

    private SearchRows() {}

    static byte[] encodeTermPrefix(String term) {
        return (term + '\0').getBytes(UTF_8);
    }

    /** Starts with a zero byte, which no term does. */
    static byte[] encodeHashPrefix(ContentHash hash) {
        return ByteBuffer.allocate(1 + HASH_PREFIX_BYTES)
                .put(1, hash.toBytes(), 0, HASH_PREFIX_BYTES)
                .array();
    }

    static byte[] encodePostingKey(byte[] prefix, int documentId) {
        return ByteBuffer.allocate(prefix.length + Integer.BYTES)
                .put(prefix)
                .putInt(documentId)
                .array();
    }

    static int decodeDocumentId(Row row) {
        byte[] key = row.getKey();
        require(key.length >= Integer.BYTES, "a row of the search index lacks a document id");
        return ByteBuffer.wrap(key).getInt(key.length - Integer.BYTES);
    }

    static byte[] encodeDocumentKey(int documentId) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(documentId).array();
    }

    static Row encodeDocument(CollectionEntry entry, int documentId) {
        FieldWriter value = new FieldWriter()
                .writeString(entry.getPath())
                .writeNumber(entry.file().sizeBytes());
        return new Row(
                encodeDocumentKey(documentId), entry.description().write(value).toBytes());
    }

    static ListingItem decodeDocument(Row row) {
        FieldReader value = new FieldReader(row.getValue());
        String path = value.readString();
        require(EntryPaths.isValid(path), EntryPaths.RULES);
        return new ListingItem(path, value.readLong(FileLayout.MAX_SIZE_BYTES), 1, Description.read(value));
    }
}
