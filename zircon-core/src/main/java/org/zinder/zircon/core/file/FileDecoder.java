package org.zinder.zircon.core.file;

import static org.zinder.zircon.core.file.MalformedContentException.require;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SequencedMap;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

/** Decrypts the chunks of one link, in either format. Thread-safe. Invalid chunks cause {@link MalformedContentException}. */
public final class FileDecoder implements TreeDecoder {
    private final FileLink link;
    private final ChunkCipher cipher;
    private final boolean versionOne;

    public FileDecoder(FileLink link) {
        this.link = link;
        this.cipher = new ChunkCipher(link.fileKey());
        this.versionOne = link.summary() == null;
    }

    public Manifest decodeRoot(Chunk root) {
        if (!(link.summary() instanceof FileLink.Summary summary)) {
            return Manifest.decode(FileFormat.VERSION_1, cipher.open(BlockPosition.ROOT, root.getBytes()));
        }
        byte[] body = Arrays.copyOf(root.getBytes(), RootMirrors.BODY_BYTES);
        Manifest manifest = Manifest.decode(
                FileFormat.VERSION_2,
                summary.getLayout().isInline()
                        ? cipher.open(BlockPosition.ROOT, body)
                        : KeyTable.openTrailer(cipher, BlockPosition.ROOT, body));
        require(
                manifest.getLayout().equals(summary.getLayout())
                        && manifest.getMetadata().kind() == summary.kind(),
                "the size or the kind in the link differs from that in the root");
        return manifest;
    }

    public byte[] decryptContent(long blockIndex, Chunk chunk) {
        return cipher.decrypt(0, blockIndex, chunk);
    }

    @Override
    public List<ChunkKey> listRootKeys() {
        return versionOne ? List.of(link.rootKey()) : RootMirrors.computeKeys(cipher, link.rootKey());
    }

    @Override
    public List<ChunkKey> listMasks(BlockPosition position) {
        return versionOne
                ? List.of()
                : KeyTable.readKeys(ByteBuffer.wrap(cipher.createMask(position, KeyTable.SIZE_BYTES)));
    }

    @Override
    public List<ChunkKey> decodeKeys(BlockPosition position, Chunk chunk) {
        if (position.equals(BlockPosition.ROOT)) {
            Manifest manifest = decodeRoot(chunk);
            if (manifest.getLayout().isInline()) {
                return List.of();
            }
            return versionOne ? manifest.readKeys() : KeyTable.decodeKeys(cipher, position, chunk.getBytes());
        }
        if (versionOne) {
            return KeyTable.readKeys(ByteBuffer.wrap(cipher.open(position, chunk.getBytes())));
        }
        var _ = KeyTable.openTrailer(cipher, position, chunk.getBytes());
        return KeyTable.decodeKeys(cipher, position, chunk.getBytes());
    }

    @Override
    public List<Chunk> recoverChunks(
            Stripe stripe, SequencedMap<Integer, Chunk> chunks, SequencedMap<Integer, ChunkKey> missingKeys) {
        int[] missingIndexes =
                missingKeys.keySet().stream().mapToInt(Integer::intValue).toArray();
        List<Chunk> recovered = ReedSolomon.recoverChunks(stripe, chunks, missingIndexes);
        // Without this check a publisher could show different content depending on which chunks arrive first.
        require(
                recovered.stream().map(Chunk::getKey).toList().equals(List.copyOf(missingKeys.values())),
                "a parity chunk contradicts its stripe");
        return recovered;
    }
}
