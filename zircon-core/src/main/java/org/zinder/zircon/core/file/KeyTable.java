package org.zinder.zircon.core.file;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.zinder.zircon.core.model.ChunkKey;

/**
 * The keys in a root or an index block of version 2: 992 slots under a mask, followed by a sealed trailer. The chunk's
 * hash protects the slots, and the trailer binds the chunk to its position.
 */
final class KeyTable {
    static final int SIZE_BYTES = FileLayout.ROOT_KEY_CAPACITY * ChunkKey.SIZE_BYTES;

    private KeyTable() {}

    /** Returns {@code lengthBytes} bytes: the masked {@code keys}, and {@code trailer} padded with zeros and sealed. */
    static byte[] encode(
            ChunkCipher cipher, BlockPosition position, List<ChunkKey> keys, byte[] trailer, int lengthBytes) {
        ByteBuffer buffer = ByteBuffer.allocate(lengthBytes);
        keys.forEach(key -> key.write(buffer));
        applyMask(cipher, position, buffer.array());
        byte[] paddedTrailer = Arrays.copyOf(trailer, lengthBytes - SIZE_BYTES - ChunkCipher.OVERHEAD_BYTES);
        return buffer.put(SIZE_BYTES, cipher.seal(position, paddedTrailer)).array();
    }

    static List<ChunkKey> decodeKeys(ChunkCipher cipher, BlockPosition position, byte[] bytes) {
        byte[] table = Arrays.copyOf(bytes, SIZE_BYTES);
        applyMask(cipher, position, table);
        return readKeys(ByteBuffer.wrap(table));
    }

    /** Throws {@link MalformedContentException} unless {@code bytes} were encoded with this key for this position. */
    static byte[] openTrailer(ChunkCipher cipher, BlockPosition position, byte[] bytes) {
        return cipher.open(position, Arrays.copyOfRange(bytes, SIZE_BYTES, bytes.length));
    }

    /** Reads as many keys as remain in {@code buffer}. */
    static List<ChunkKey> readKeys(ByteBuffer buffer) {
        List<ChunkKey> keys = new ArrayList<>();
        while (buffer.remaining() >= ChunkKey.SIZE_BYTES) {
            keys.add(ChunkKey.read(buffer));
        }
        return keys;
    }

    private static void applyMask(ChunkCipher cipher, BlockPosition position, byte[] bytes) {
        byte[] mask = cipher.createMask(position, SIZE_BYTES);
        for (int index = 0; index < SIZE_BYTES; index++) {
            bytes[index] ^= mask[index];
        }
    }
}
