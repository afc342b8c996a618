package org.zinder.zircon.core.model;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;

/** The SHA-256 of a chunk, as four big-endian words. Keys sort as unsigned 256-bit integers. */
public record ChunkKey(long word0, long word1, long word2, long word3) implements Comparable<ChunkKey> {
    public static final int SIZE_BYTES = 32;

    public static ChunkKey read(ByteBuffer buffer) {
        return new ChunkKey(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
    }

    /** Parses 64 hexadecimal digits, or throws {@link IllegalArgumentException}. */
    public static ChunkKey parseHex(String text) {
        if (text.length() != 2 * SIZE_BYTES) {
            throw new IllegalArgumentException("a chunk key has 64 hexadecimal digits, got " + text.length());
        }
        return read(ByteBuffer.wrap(HexFormat.of().parseHex(text)));
    }

    /** The position of this key on the ring. */
    public long getLocation() {
        return word0;
    }

    public ByteBuffer write(ByteBuffer buffer) {
        return buffer.putLong(word0).putLong(word1).putLong(word2).putLong(word3);
    }

    public byte[] toBytes() {
        return write(ByteBuffer.allocate(SIZE_BYTES)).array();
    }

    public String toHex() {
        return HexFormat.of().formatHex(toBytes());
    }

    @Override
    public int compareTo(ChunkKey other) {
        int order = Long.compareUnsigned(word0, other.word0);
        return order != 0 ? order : Arrays.compareUnsigned(toBytes(), other.toBytes());
    }

    /** Omits the value, so that no log line or exception message can contain a key. */
    @Override
    public String toString() {
        return "ChunkKey";
    }
}
