package org.zinder.zircon.core.file;

import static org.zinder.zircon.core.file.MalformedContentException.require;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import org.zinder.zircon.core.model.ChunkKey;

/** A decoded root chunk. It stores no counts: they follow from the size, so they cannot contradict it. */
public final class Manifest {
    private final Metadata metadata;
    private final FileLayout layout;
    /** What follows the header: inline content, or the keys of version 1, and then padding. */
    private final ByteBuffer body;

    private Manifest(FileFormat format, ByteBuffer buffer) {
        byte version = buffer.get();
        require(
                version == format.version,
                "the root has format version " + version + ", and its link " + format.version);
        ContentKind kind = ContentKind.fromCode(buffer.get());
        layout = new FileLayout(format, buffer.getLong());
        metadata = new Metadata(kind, Strings.read(buffer), Strings.read(buffer));
        body = buffer.slice();
        require(
                !layout.isInline() || layout.sizeBytes() <= body.remaining(),
                "the root's content extends beyond its chunk");
    }

    /** Decodes the plaintext of a root, or throws {@link MalformedContentException}. */
    static Manifest decode(FileFormat format, byte[] plaintext) {
        try {
            return new Manifest(format, ByteBuffer.wrap(plaintext));
        } catch (BufferUnderflowException e) {
            throw new MalformedContentException("a field of the root extends beyond its chunk");
        } catch (IllegalArgumentException e) {
            throw new MalformedContentException("the root is invalid: " + e.getMessage());
        }
    }

    /** Encodes the header and {@code body}, padded with zeros to a block. */
    static byte[] encode(Metadata metadata, FileLayout layout, byte[] body) {
        ByteBuffer buffer = ByteBuffer.allocate(ChunkCipher.BLOCK_BYTES)
                .put((byte) layout.format().version)
                .put((byte) metadata.kind().getCode())
                .putLong(layout.sizeBytes());
        Strings.write(buffer, metadata.name());
        return Strings.write(buffer, metadata.mediaType()).put(body).array();
    }

    public Metadata getMetadata() {
        return metadata;
    }

    public FileLayout getLayout() {
        return layout;
    }

    /** A range of the content. Requires {@link FileLayout#isInline}. */
    public byte[] copyInlineContent(int offset, int length) {
        byte[] content = new byte[length];
        body.get(offset, content);
        return content;
    }

    /** The keys in a root of version 1. */
    List<ChunkKey> readKeys() {
        return KeyTable.readKeys(body.duplicate());
    }
}
