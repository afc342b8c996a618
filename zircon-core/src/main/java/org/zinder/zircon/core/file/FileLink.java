package org.zinder.zircon.core.file;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.ChunkKey;

/**
 * The capability to read one file or directory, or the editions of one name.
 *
 * @param rootKey the key of the root chunk, or in version 2 the value from which {@link RootMirrors} derives two keys;
 *     for a name, the hash of its public key
 * @param summary null unless the version is 2
 */
public record FileLink(
        int version,
        ChunkKey rootKey,
        FileKey fileKey,
        @Nullable Summary summary) {
    public static final String SCHEME_PREFIX = "zircon://";

    /** The leading version byte fixes the magnitude of the number, and so its length, for versions 1 to 15. */
    static final int ID_LENGTH = 106;

    private static final int NAME_VERSION = 15;
    private static final int CHECKED_BYTES = 1 + ChunkKey.SIZE_BYTES + FileKey.SIZE_BYTES;
    private static final int SIZE_BYTES = CHECKED_BYTES + Integer.BYTES;

    /** Letters and digits only, so that a double click selects a whole id and a change of case does not damage it. */
    private static final int RADIX = 36;

    /** What a link of version 2 repeats from its root, so that a reader can request a range before she has the root. */
    public record Summary(ContentKind kind, long sizeBytes) {
        private static final int KIND_BITS = 3;

        public Summary {
            if (sizeBytes < 0 || sizeBytes > FileLayout.MAX_SIZE_BYTES) {
                throw new IllegalArgumentException("the link is damaged: its size exceeds 16 TiB");
            }
        }

        private static Summary decode(long bits) {
            return new Summary(ContentKind.fromCode((int) bits & ((1 << KIND_BITS) - 1)), bits >> KIND_BITS);
        }

        public FileLayout getLayout() {
            return new FileLayout(sizeBytes);
        }

        private long encode() {
            return (sizeBytes << KIND_BITS) | kind.getCode();
        }
    }

    /** A link of version 1. */
    public FileLink(ChunkKey rootKey, FileKey fileKey) {
        this(FileFormat.VERSION_1.version, rootKey, fileKey, null);
    }

    FileLink(ChunkKey rootKey, FileKey fileKey, Summary summary) {
        this(FileFormat.VERSION_2.version, rootKey, fileKey, summary);
    }

    public static FileLink ofName(ChunkKey signerId, FileKey readKey) {
        return new FileLink(NAME_VERSION, signerId, readKey, null);
    }

    /** Whether this link stands for the newest edition of a name, and so must be resolved before it is read. */
    public boolean isName() {
        return version == NAME_VERSION;
    }

    /** Parses pasted text as {@link LinkTarget#parse} does, and ignores a path after the id. */
    public static FileLink parse(String text) {
        return LinkTarget.parse(text).link();
    }

    /**
     * As {@link #parse}, for input that must stand for the whole content.
     *
     * @throws IllegalArgumentException with {@code parameterName} in its message, if a path follows the id
     */
    public static FileLink parseWithoutPath(String text, String parameterName) {
        LinkTarget target = LinkTarget.parseStrictly(text);
        if (!target.path().isEmpty()) {
            throw new IllegalArgumentException(parameterName + " must be a link without a path");
        }
        return target.link();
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
        ChunkKey rootKey = ChunkKey.read(buffer);
        FileKey fileKey = FileKey.read(buffer);
        if (version == FileFormat.VERSION_2.version) {
            return new FileLink(rootKey, fileKey.truncate(), Summary.decode(fileKey.word3() & FileKey.TRUNCATED_BITS));
        }
        if (version != FileFormat.VERSION_1.version && version != NAME_VERSION) {
            throw new IllegalArgumentException(
                    "the link has format version " + version + ", and this release reads versions 1 and 2");
        }
        return new FileLink(version, rootKey, fileKey, null);
    }

    /** The version and the keys, without a checksum. */
    public byte[] toBytes() {
        ByteBuffer buffer =
                fileKey.write(rootKey.write(ByteBuffer.allocate(CHECKED_BYTES).put((byte) version)));
        return buffer.putLong(CHECKED_BYTES - Long.BYTES, fileKey.word3() | (summary == null ? 0 : summary.encode()))
                .array();
    }

    /** The keys of the root's mirrors. This link must not be a name. */
    public List<ChunkKey> listRootKeys() {
        return new FileDecoder(this).listRootKeys();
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
