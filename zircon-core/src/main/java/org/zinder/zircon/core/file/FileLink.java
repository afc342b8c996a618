package org.zinder.zircon.core.file;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.zinder.zircon.core.model.ChunkKey;

/**
 * The capability to read one file or directory, or the editions of one name.
 *
 * @param rootKey the key of the root chunk, or for a name the hash of its public key
 */
public record FileLink(int version, ChunkKey rootKey, FileKey fileKey) {
    public static final String SCHEME_PREFIX = "zircon://";

    /** The leading version byte fixes the magnitude of the number, and so its length, for versions 1 to 15. */
    static final int ID_LENGTH = 106;

    private static final byte VERSION = 1;
    private static final byte NAME_VERSION = 15;
    private static final int CHECKED_BYTES = 1 + ChunkKey.SIZE_BYTES + FileKey.SIZE_BYTES;
    private static final int SIZE_BYTES = CHECKED_BYTES + Integer.BYTES;

    /** Letters and digits only, so that a double click selects a whole id and a change of case does not damage it. */
    private static final int RADIX = 36;

    public FileLink(ChunkKey rootKey, FileKey fileKey) {
        this(VERSION, rootKey, fileKey);
    }

    public static FileLink ofName(ChunkKey signerId, FileKey readKey) {
        return new FileLink(NAME_VERSION, signerId, readKey);
    }

    /** Whether this link stands for the newest edition of a name, and so must be resolved before it is read. */
    public boolean isName() {
        return version == NAME_VERSION;
    }

    /** Parses pasted text as {@link LinkTarget#parse} does, and ignores a path after the id. */
    public static FileLink parse(String text) {
        return LinkTarget.parse(text).link();
    }

    /** {@code id} consists of ASCII letters and digits. */
    static boolean hasValidChecksum(String id) {
        if (id.length() != ID_LENGTH) {
            return false;
        }
        byte[] bytes = new BigInteger(id, RADIX).toByteArray();
        return bytes.length == SIZE_BYTES && ByteBuffer.wrap(bytes).getInt(CHECKED_BYTES) == computeChecksum(bytes);
    }

    /** {@code id} has a valid checksum. */
    static FileLink decodeId(String id) {
        return fromBytes(Arrays.copyOf(new BigInteger(id, RADIX).toByteArray(), CHECKED_BYTES));
    }

    /** Decodes the result of {@link #toBytes}, or throws {@link IllegalArgumentException}. */
    public static FileLink fromBytes(byte[] bytes) {
        if (bytes.length != CHECKED_BYTES) {
            throw new IllegalArgumentException("a link has " + CHECKED_BYTES + " bytes, got " + bytes.length);
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        byte version = buffer.get();
        if (version != VERSION && version != NAME_VERSION) {
            throw new IllegalArgumentException(
                    "the link has format version " + version + ", and this release reads version " + VERSION);
        }
        return new FileLink(version, ChunkKey.read(buffer), FileKey.read(buffer));
    }

    /** The version and the keys, without a checksum. */
    public byte[] toBytes() {
        return fileKey.write(rootKey.write(ByteBuffer.allocate(CHECKED_BYTES).put((byte) version)))
                .array();
    }

    /** The link without its scheme, as used in HTTP paths. */
    public String getId() {
        ByteBuffer buffer = ByteBuffer.allocate(SIZE_BYTES).put(toBytes());
        buffer.putInt(computeChecksum(buffer.array()));
        return new BigInteger(buffer.array()).toString(RADIX);
    }

    public String toUri() {
        return SCHEME_PREFIX + getId();
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, CHECKED_BYTES);
        return (int) checksum.getValue();
    }

    /** Omits the value, so that no log line or exception message can contain a link. */
    @Override
    public String toString() {
        return "FileLink";
    }
}
