package org.zinder.zircon.core.file;

import static org.zinder.zircon.core.file.MalformedContentException.require;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

/** A decoded root chunk. It stores no counts: they follow from the size, so they cannot contradict it. */
public final class Manifest {
    static final int ROOT_LEVEL = 0xff;
    private static final byte VERSION = 1;

    private final Metadata metadata;
    private final FileLayout layout;
    private final byte[] inlineContent;
    private final List<Stripe> topStripes;
    private final List<Stripe> leadingStripes;

    private Manifest(ByteBuffer buffer) {
        byte version = buffer.get();
        require(version == VERSION, "the file has format version " + version + ", and this release reads " + VERSION);
        byte kindCode = buffer.get();
        require(kindCode == 0 || kindCode == 1, "the root has the unknown content kind " + kindCode);
        layout = new FileLayout(buffer.getLong());
        metadata = new Metadata(
                kindCode == 0 ? ContentKind.FILE : ContentKind.DIRECTORY, Strings.read(buffer), Strings.read(buffer));
        inlineContent = new byte[layout.isInline() ? (int) layout.sizeBytes() : 0];
        buffer.get(inlineContent);
        topStripes = readStripes(buffer, (int) layout.getBlockCount(layout.getTopLevel()));
        leadingStripes = readStripes(buffer, layout.getLeadingStripeCount() * Stripe.MAX_DATA_COUNT);
    }

    /** Decrypts and decodes a root, or throws {@link MalformedContentException}. */
    public static Manifest decrypt(ChunkCipher cipher, Chunk root) {
        return decode(cipher.decrypt(ROOT_LEVEL, 0, root));
    }

    static Manifest decode(byte[] block) {
        try {
            return new Manifest(ByteBuffer.wrap(block));
        } catch (BufferUnderflowException e) {
            throw new MalformedContentException("a field of the root extends beyond its chunk");
        } catch (IllegalArgumentException e) {
            throw new MalformedContentException("the root is invalid: " + e.getMessage());
        }
    }

    /** Encodes a root around {@code body}: the inline content, or the top level's keys and then the leading keys. */
    static byte[] encode(Metadata metadata, FileLayout layout, byte[] body) {
        ByteBuffer buffer = ByteBuffer.allocate(ChunkCipher.BLOCK_BYTES)
                .put(VERSION)
                .put((byte) (metadata.kind() == ContentKind.FILE ? 0 : 1))
                .putLong(layout.sizeBytes());
        Strings.write(buffer, metadata.name());
        return Strings.write(buffer, metadata.mediaType()).put(body).array();
    }

    static byte[] encodeKeys(List<ChunkKey> keys) {
        ByteBuffer buffer = ByteBuffer.allocate(keys.size() * ChunkKey.SIZE_BYTES);
        keys.forEach(key -> key.write(buffer));
        return buffer.array();
    }

    public Metadata getMetadata() {
        return metadata;
    }

    public FileLayout getLayout() {
        return layout;
    }

    /** A range of the content. Requires {@link FileLayout#isInline}. */
    public byte[] copyInlineContent(int offset, int length) {
        return Arrays.copyOfRange(inlineContent, offset, offset + length);
    }

    /** The stripe if the root holds its keys. Otherwise they are in an index block of the next level. */
    public Optional<Stripe> findStripe(int level, long stripeIndex) {
        if (level == layout.getTopLevel()) {
            return Optional.of(topStripes.get((int) stripeIndex));
        }
        return level == 0 && stripeIndex < leadingStripes.size()
                ? Optional.of(leadingStripes.get((int) stripeIndex))
                : Optional.empty();
    }

    /** Decodes block {@code blockIndex} of {@code level}, which is above 0, into stripes of the level below. */
    public List<Stripe> decodeIndexBlock(int level, long blockIndex, byte[] block) {
        int dataCapacity = FileLayout.STRIPES_PER_INDEX_BLOCK * Stripe.MAX_DATA_COUNT;
        long remainingCount = layout.getBlockCount(level - 1) - blockIndex * dataCapacity;
        return readStripes(ByteBuffer.wrap(block), Math.clamp(remainingCount, 0, dataCapacity));
    }

    private static List<Stripe> readStripes(ByteBuffer buffer, int dataCount) {
        List<ChunkKey> keys = new ArrayList<>();
        while (keys.size() < Stripe.getChunkCount(dataCount)) {
            keys.add(ChunkKey.read(buffer));
        }
        return Stripe.split(keys, dataCount);
    }
}
