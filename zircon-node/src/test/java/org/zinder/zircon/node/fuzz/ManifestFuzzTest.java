package org.zinder.zircon.node.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.zinder.zircon.core.file.BlockPosition;
import org.zinder.zircon.core.file.ChunkCipher;
import org.zinder.zircon.core.file.FileDecoder;
import org.zinder.zircon.core.file.FileKey;
import org.zinder.zircon.core.file.FileLayout;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.MalformedContentException;
import org.zinder.zircon.core.file.Manifest;
import org.zinder.zircon.core.file.Stripe;
import org.zinder.zircon.core.model.Chunk;

/** The input is the plaintext of a root, from which the first and the last byte of the content are located. */
class ManifestFuzzTest implements FuzzTarget {
    private static final int ROOT_LEVEL = 0xff;
    private static final FileKey FILE_KEY = new FileKey(1, 2, 3, 4);

    private final ChunkCipher cipher = new ChunkCipher(FILE_KEY);

    @Override
    public List<byte[]> createSeeds() {
        return LongStream.of(0, 100, 7_000_000, 300_000_000, FileLayout.MAX_SIZE_BYTES)
                .mapToObj(sizeBytes -> ByteBuffer.allocate(64)
                        .put((byte) 1)
                        .put((byte) 0)
                        .putLong(sizeBytes)
                        .putShort((short) 1)
                        .put((byte) 'n')
                        .putShort((short) 3)
                        .put("a/b".getBytes(UTF_8))
                        .array())
                .toList();
    }

    @Override
    public boolean checkInput(byte[] input) {
        byte[] block = Arrays.copyOf(input, ChunkCipher.BLOCK_BYTES);
        Chunk root = cipher.encrypt(ROOT_LEVEL, 0, block);
        FileDecoder decoder = new FileDecoder(new FileLink(root.getKey(), FILE_KEY));
        Manifest manifest;
        try {
            manifest = decoder.decodeRoot(root);
        } catch (MalformedContentException refusal) {
            return false;
        }
        assertThat(manifest.getMetadata().name()).doesNotContain("/", "\n").isNotIn(".", "..");
        assertThat(manifest.getMetadata().mediaType()).matches("[ -~]+");
        FileLayout layout = manifest.getLayout();
        if (layout.isInline()) {
            assertThat(manifest.copyInlineContent(0, (int) layout.sizeBytes())).hasSize((int) layout.sizeBytes());
        } else {
            for (long blockIndex : new long[] {0, layout.getBlockCount(0) - 1}) {
                assertThat(locateRootSlot(layout, 0, blockIndex))
                        .isBetween(
                                0, decoder.decodeKeys(BlockPosition.ROOT, root).size() - 1);
            }
        }
        return true;
    }

    /** The slot of the root from which the path to a block starts. */
    private static int locateRootSlot(FileLayout layout, int level, long blockIndex) {
        Stripe stripe = layout.getStripe(level, blockIndex);
        FileLayout.KeyPosition position =
                layout.locateKey(level, stripe.firstChunkIndex() + blockIndex - stripe.firstBlockIndex());
        return position.parent().equals(BlockPosition.ROOT)
                ? position.slotIndex()
                : locateRootSlot(
                        layout, position.parent().level(), position.parent().index());
    }
}
