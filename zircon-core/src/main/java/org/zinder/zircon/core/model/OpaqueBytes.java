package org.zinder.zircon.core.model;

import java.nio.ByteBuffer;

/** The position and the limit of {@code buffer} never change. */
record OpaqueBytes(ByteBuffer buffer) implements Opaque {
    @Override
    public int getSizeBytes() {
        return buffer.limit();
    }

    @Override
    @SuppressWarnings("ByteBufferBackingArray")
    public byte[] getBytes() {
        if (buffer.hasArray() && buffer.array().length == getSizeBytes()) {
            return buffer.array();
        }
        byte[] bytes = new byte[getSizeBytes()];
        buffer.get(0, bytes);
        return bytes;
    }

    @Override
    public void writeTo(ByteBuffer target) {
        target.put(buffer.duplicate());
    }
}
