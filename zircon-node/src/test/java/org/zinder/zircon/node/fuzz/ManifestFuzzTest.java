package org.zinder.zircon.node.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.zinder.zircon.core.file.ChunkCipher;
import org.zinder.zircon.core.file.FileKey;
import org.zinder.zircon.core.file.FileLayout;
import org.zinder.zircon.core.file.MalformedContentException;
import org.zinder.zircon.core.file.Manifest;
import org.zinder.zircon.core.file.Stripe;

/** The input is the plaintext of a root, from which the first and the last byte of the content are located. */
class ManifestFuzzTest implements FuzzTarget {
    private static final int ROOT_LEVEL = 0xff;

    private final ChunkCipher cipher = new ChunkCipher(new FileKey(1, 2, 3, 4));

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
        Manifest manifest;
        try {
            manifest = Manifest.decrypt(cipher, cipher.encrypt(ROOT_LEVEL, 0, block));
        } catch (MalformedContentException refusal) {
            return false;
        }
        assertThat(manifest.getMetadata().name()).doesNotContain("/", "\n").isNotIn(".", "..");
        assertThat(manifest.getMetadata().mediaType()).matches("[ -~]+");
        FileLayout layout = manifest.getLayout();
        if (layout.isInline()) {
            assertThat(manifest.copyInlineContent(0, (int) layout.sizeBytes())).hasSize((int) layout.sizeBytes());
        } else {
            for (long stripeIndex : new long[] {0, layout.getStripeCount(0) - 1}) {
                assertThat(locateStripe(manifest, 0, stripeIndex, block)).isNotNull();
            }
        }
        return true;
    }

    /** Descends from the root, with {@code indexBlock} as the content of every index block. */
    private static Stripe locateStripe(Manifest manifest, int level, long stripeIndex, byte[] indexBlock) {
        return manifest.findStripe(level, stripeIndex).orElseGet(() -> {
            long blockIndex = stripeIndex / FileLayout.STRIPES_PER_INDEX_BLOCK;
            locateStripe(manifest, level + 1, blockIndex / Stripe.MAX_DATA_COUNT, indexBlock);
            return manifest.decodeIndexBlock(level + 1, blockIndex, indexBlock)
                    .get((int) (stripeIndex % FileLayout.STRIPES_PER_INDEX_BLOCK));
        });
    }
}
