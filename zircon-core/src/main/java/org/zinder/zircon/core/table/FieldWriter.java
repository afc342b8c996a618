package org.zinder.zircon.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import org.zinder.zircon.core.file.FileLink;

/** Encodes the fields that {@link FieldReader} decodes. */
public final class FieldWriter {
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();

    /** Writes a non-negative number as unsigned LEB128. */
    public FieldWriter writeNumber(long number) {
        long remainder = number;
        for (; remainder >= 0x80; remainder >>>= 7) {
            output.write((int) remainder | 0x80);
        }
        output.write((int) remainder);
        return this;
    }

    public FieldWriter writeBytes(byte[] bytes) {
        return writeNumber(bytes.length).writeRaw(bytes, 0);
    }

    public FieldWriter writeString(String text) {
        return writeBytes(text.getBytes(UTF_8));
    }

    public FieldWriter writeLink(FileLink link) {
        return writeBytes(link.toBytes());
    }

    /** Writes {@code bytes} from {@code offset} on, without a length. */
    FieldWriter writeRaw(byte[] bytes, int offset) {
        output.write(bytes, offset, bytes.length - offset);
        return this;
    }

    public byte[] toBytes() {
        return output.toByteArray();
    }
}
