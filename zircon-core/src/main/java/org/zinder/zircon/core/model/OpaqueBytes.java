package org.zinder.zircon.core.model;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

final class OpaqueBytes implements Opaque {
    private final byte[] bytes;

    OpaqueBytes(byte[] bytes) {
        this.bytes = bytes;
    }

    @Override
    public int getSizeBytes() {
        return bytes.length;
    }

    @Override
    public byte[] getBytes() {
        return bytes;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof OpaqueBytes opaque && Arrays.equals(bytes, opaque.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }
}
