package org.zinder.zircon.core.model;

import java.nio.ByteBuffer;

/** Bytes that only cryptography interprets: a signature, a handshake message or a sealed frame. */
public interface Opaque {
    /** Wraps {@code bytes}, which the caller must not modify afterwards. Equal bytes give equal values. */
    static Opaque of(byte[] bytes) {
        return of(ByteBuffer.wrap(bytes));
    }

    /** Wraps the remaining bytes of {@code buffer}, which the caller must not modify afterwards. */
    static Opaque of(ByteBuffer buffer) {
        return new OpaqueBytes(buffer.slice());
    }

    int getSizeBytes();

    /** The backing array or a copy, which callers must not modify. Only codecs and cryptography call this. */
    byte[] getBytes();

    /** Writes the bytes at the position of {@code target}, without an intermediate copy. */
    default void writeTo(ByteBuffer target) {
        target.put(getBytes());
    }
}
