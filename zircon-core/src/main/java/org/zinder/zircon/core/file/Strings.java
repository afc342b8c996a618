package org.zinder.zircon.core.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/** UTF-8 text after a 16-bit length. */
final class Strings {
    private Strings() {}

    static int getEncodedSize(String text) {
        return Short.BYTES + text.getBytes(UTF_8).length;
    }

    static ByteBuffer write(ByteBuffer buffer, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return buffer.putShort((short) bytes.length).put(bytes);
    }

    static String read(ByteBuffer buffer) {
        byte[] bytes = new byte[Short.toUnsignedInt(buffer.getShort())];
        buffer.get(bytes);
        return new String(bytes, UTF_8);
    }
}
