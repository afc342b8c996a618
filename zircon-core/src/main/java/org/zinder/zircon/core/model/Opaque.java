package org.zinder.zircon.core.model;

/** Bytes that only cryptography interprets: a signature, a handshake message or a sealed frame. */
public interface Opaque {
    /** Wraps {@code bytes}, which the caller must not modify afterwards. Equal bytes give equal values. */
    static Opaque of(byte[] bytes) {
        return new OpaqueBytes(bytes);
    }

    int getSizeBytes();

    /** The backing array, which callers must not modify. Only codecs and cryptography call this. */
    byte[] getBytes();
}
