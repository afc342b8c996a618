package org.zinder.zircon.core.collection;

import static org.zinder.zircon.core.file.MalformedContentException.require;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The SHA-256 of a file's bytes, by which an edition finds content that is already published. */
public final class ContentHash {
    public static final int SIZE_BYTES = 32;

    private final byte[] bytes;

    public ContentHash(byte[] bytes) {
        require(bytes.length == SIZE_BYTES, "a content hash must have 32 bytes");
        this.bytes = bytes.clone();
    }

    public byte[] toBytes() {
        return bytes.clone();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ContentHash hash && Arrays.equals(bytes, hash.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }
}
