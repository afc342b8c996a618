package org.zinder.zircon.core.table;

import static org.zinder.zircon.core.file.MalformedContentException.require;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.model.ChunkKey;

/** A page, the range that contains its keys, and a digest of its rows, which is empty unless the table defines one. */
public final class PageReference {
    private final KeyRange range;
    private final PageAddress address;
    private final byte[] digest;

    /** Decodes a row whose key is the start of the page's range. */
    PageReference(Row row, byte @Nullable [] endKey) {
        range = new KeyRange(row.getKey(), endKey);
        FieldReader reader = new FieldReader(row.getValue());
        FileLink pack = reader.readLink();
        int blockIndex = reader.readInt(Integer.MAX_VALUE);
        byte[] chunkKey = new byte[ChunkKey.SIZE_BYTES];
        reader.readRaw(chunkKey, 0, chunkKey.length);
        address = new PageAddress(pack, blockIndex, ChunkKey.read(ByteBuffer.wrap(chunkKey)));
        digest = reader.readBytes();
    }

    static Row encodeRow(byte[] startKey, PageAddress address, byte[] digest) {
        FieldWriter value = new FieldWriter()
                .writeLink(address.pack())
                .writeNumber(address.blockIndex())
                .writeRaw(
                        address.chunkKey()
                                .write(ByteBuffer.allocate(ChunkKey.SIZE_BYTES))
                                .array(),
                        0)
                .writeBytes(digest);
        return new Row(startKey, value.toBytes());
    }

    Row toRow() {
        return encodeRow(range.getStart(), address, digest);
    }

    public KeyRange getRange() {
        return range;
    }

    public PageAddress getAddress() {
        return address;
    }

    public boolean hasDigest(byte[] expectedDigest) {
        return Arrays.equals(digest, expectedDigest);
    }

    public Page readPage(PageSource source) throws IOException {
        Page page = source.getPage(address);
        require(
                range.containsKey(page.getKey(0)) && range.endsAfter(page.getKey(page.getRowCount() - 1)),
                "a page of the collection has keys outside its range");
        return page;
    }
}
