package org.zinder.zircon.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.zinder.zircon.core.file.MalformedContentException.require;

import java.nio.ByteBuffer;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.MalformedContentException;

/** Decodes untrusted fields. Each method throws {@link MalformedContentException} for an invalid one. */
public final class FieldReader {
    private final ByteBuffer buffer;

    public FieldReader(byte[] bytes) {
        buffer = ByteBuffer.wrap(bytes);
    }

    public boolean hasRemaining() {
        return buffer.hasRemaining();
    }

    public long readLong(long maxValue) {
        long number = 0;
        for (int shift = 0; ; shift += 7) {
            require(
                    buffer.hasRemaining() && shift < Long.SIZE - 1,
                    "a number of the collection is truncated or too long");
            byte next = buffer.get();
            number |= (next & 0x7fL) << shift;
            if (next >= 0) {
                require(number <= maxValue, "a number of the collection exceeds its limit");
                return number;
            }
        }
    }

    public int readInt(int maxValue) {
        return (int) readLong(maxValue);
    }

    public byte[] readBytes() {
        byte[] bytes = new byte[readInt(buffer.remaining())];
        readRaw(bytes, 0, bytes.length);
        return bytes;
    }

    public String readString() {
        return new String(readBytes(), UTF_8);
    }

    public FileLink readLink() {
        try {
            FileLink link = FileLink.fromBytes(readBytes());
            require(!link.isName(), "an edition is immutable, so it must not refer to a name");
            return link;
        } catch (IllegalArgumentException e) {
            throw new MalformedContentException("the collection contains an invalid link: " + e.getMessage());
        }
    }

    void readRaw(byte[] target, int offset, int length) {
        require(length <= buffer.remaining(), "a field of the collection is truncated");
        buffer.get(target, offset, length);
    }
}
