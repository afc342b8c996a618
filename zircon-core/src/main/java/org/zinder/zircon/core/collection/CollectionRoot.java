package org.zinder.zircon.core.collection;

import static org.zinder.zircon.core.file.MalformedContentException.require;

import java.nio.ByteBuffer;
import java.util.List;
import org.zinder.zircon.core.file.ContentKind;
import org.zinder.zircon.core.file.Manifest;
import org.zinder.zircon.core.table.Compression;
import org.zinder.zircon.core.table.FieldReader;
import org.zinder.zircon.core.table.FieldWriter;
import org.zinder.zircon.core.table.Table;

/**
 * The content of an edition's link.
 *
 * @param entries see {@link EntryRows}
 * @param postings see {@link SearchRows}
 * @param documents see {@link SearchRows}
 * @param termVersion every document has the postings of this {@link TermAnalyzer#getTermVersion}
 */
public record CollectionRoot(
        DirectoryTotals totals, int nextDocumentId, Table entries, Table postings, Table documents, int termVersion) {
    /** The first byte. A packed directory has 1 there. */
    public static final byte VERSION = 2;

    public static final int MAX_SIZE_BYTES = Compression.MAX_EXPANDED_BYTES;

    /** New documents are appended, so their table needs no further level to gather scattered changes. */
    public static final CollectionRoot EMPTY = new CollectionRoot(
            DirectoryTotals.ZERO, 0, Table.createEmpty(3), Table.createEmpty(3), Table.createEmpty(1), 0);

    /** Whether {@code manifest} holds a whole collection root as its inline content. */
    public static boolean isInlineIn(Manifest manifest) {
        return manifest.getMetadata().kind() == ContentKind.DIRECTORY
                && manifest.getLayout().isInline()
                && manifest.getLayout().sizeBytes() > 0
                && manifest.copyInlineContent(0, 1)[0] == VERSION;
    }

    /** Throws {@link MalformedContentException} unless {@code content} is a valid root. */
    public static CollectionRoot decode(byte[] content) {
        require(content.length > 0 && content[0] == VERSION, "the collection lacks a root of version 2");
        require(content.length <= MAX_SIZE_BYTES, "the collection's root exceeds 512 KiB");
        FieldReader reader = new FieldReader(Compression.expandBytes(content, 1));
        return new CollectionRoot(
                DirectoryTotals.read(reader),
                reader.readInt(Integer.MAX_VALUE),
                Table.read(reader),
                Table.read(reader),
                Table.read(reader),
                reader.hasRemaining() ? reader.readInt(Integer.MAX_VALUE) : 0);
    }

    public byte[] encode() {
        FieldWriter writer = totals.write(new FieldWriter()).writeNumber(nextDocumentId);
        listTables().forEach(table -> table.write(writer));
        byte[] body = Compression.compressBytes(writer.writeNumber(termVersion).toBytes());
        return ByteBuffer.allocate(1 + body.length).put(VERSION).put(body).array();
    }

    public boolean hasAllTerms(TermAnalyzer analyzer) {
        return termVersion >= analyzer.getTermVersion();
    }

    public List<Table> listTables() {
        return List.of(entries, postings, documents);
    }
}
