package org.zinder.zircon.core.table;

import static org.zinder.zircon.core.file.MalformedContentException.require;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.zinder.zircon.core.file.MalformedContentException;

/** The zlib compression of pages and roots. */
public final class Compression {
    public static final int MAX_EXPANDED_BYTES = 512 * 1024;

    private Compression() {}

    public static byte[] compressBytes(byte[] bytes) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (OutputStream deflater = new DeflaterOutputStream(output)) {
            deflater.write(bytes);
        } catch (IOException e) {
            throw new IllegalStateException("writing to an array cannot fail", e);
        }
        return output.toByteArray();
    }

    /** Expands the zlib stream at {@code offset}, and ignores the padding after it. */
    public static byte[] expandBytes(byte[] bytes, int offset) {
        try (InputStream inflater = new InflaterInputStream(new ByteArrayInputStream(bytes, offset, bytes.length))) {
            byte[] expanded = inflater.readNBytes(MAX_EXPANDED_BYTES + 1);
            require(expanded.length <= MAX_EXPANDED_BYTES, "a page of the collection expands to more than 512 KiB");
            return expanded;
        } catch (IOException e) {
            throw new MalformedContentException("a page of the collection is not a valid zlib stream");
        }
    }
}
