package org.zinder.zircon.core.file;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/** The random secret of one published file or directory. */
public record FileKey(long word0, long word1, long word2, long word3) {
    public static final int SIZE_BYTES = 32;

    /** A link of version 2 holds 208 bits of the key, and uses the last bits for the size and the kind. */
    static final long TRUNCATED_BITS = (1L << 48) - 1;

    /** Outside tests, {@code random} must be cryptographically secure. */
    public static FileKey generate(RandomGenerator random) {
        return new FileKey(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    }

    public static FileKey read(ByteBuffer buffer) {
        return new FileKey(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
    }

    /** The key that a file of version 2 uses in place of this one. */
    public FileKey truncate() {
        return new FileKey(word0, word1, word2, word3 & ~TRUNCATED_BITS);
    }

    public ByteBuffer write(ByteBuffer buffer) {
        return buffer.putLong(word0).putLong(word1).putLong(word2).putLong(word3);
    }

    /** Omits the value, so that no log line or exception message can contain a key. */
    @Override
    public String toString() {
        return "FileKey";
    }
}
