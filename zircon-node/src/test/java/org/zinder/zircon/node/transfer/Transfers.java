package org.zinder.zircon.node.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.zinder.zircon.core.file.ChunkCipher;
import org.zinder.zircon.core.file.ContentKind;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.core.file.FileKey;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.Metadata;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.node.transfer.TransferException.Reason;

/** Operations that the transfer tests share. */
public final class Transfers {
    private Transfers() {}

    public static byte[] createContent(int sizeBytes) {
        byte[] content = new byte[sizeBytes];
        new SplittableRandom(sizeBytes).nextBytes(content);
        return content;
    }

    public static void assertFailure(Reason expectedReason, ThrowingCallable transfer) {
        assertThatThrownBy(transfer)
                .isInstanceOfSatisfying(
                        TransferException.class, e -> assertThat(e.getReason()).isEqualTo(expectedReason));
    }

    /** Adds a root of 16 TiB whose keys all name one chunk. */
    public static FileLink addRepeatingRoot(MemoryChunkNetwork network, ContentKind kind) {
        FileKey fileKey = new FileKey(1, 2, 3, 4);
        ChunkCipher cipher = new ChunkCipher(fileKey);
        Chunk data = cipher.encrypt(0, 0, new byte[1]);
        ByteBuffer block = ByteBuffer.allocate(ChunkCipher.BLOCK_BYTES)
                .put((byte) 1)
                .put((byte) (kind == ContentKind.FILE ? 0 : 1))
                .putLong(1L << 44);
        block.putShort((short) 0).putShort((short) 3).put("a/b".getBytes(UTF_8));
        while (block.remaining() >= ChunkKey.SIZE_BYTES) {
            data.getKey().write(block);
        }
        Chunk root = cipher.encrypt(0xff, 0, block.array());
        List.of(data, root).forEach(network::addChunk);
        return new FileLink(root.getKey(), fileKey);
    }

    static FileLink publishContent(FileService service, byte[] content) throws IOException {
        return service.publish(Metadata.ofFile("a.pdf"), new ByteArrayInputStream(content));
    }

    static byte[] readRange(Publication publication, FileEntry file, long offset, long length) throws IOException {
        try (InputStream stream = publication.openRange(file, offset, length)) {
            return stream.readAllBytes();
        }
    }

    static byte[] readContent(FileService service, FileLink link) throws IOException {
        try (Publication publication = service.open(link)) {
            return readRange(publication, publication.getContent(), 0, publication.getSizeBytes());
        }
    }
}
