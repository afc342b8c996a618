package org.zinder.zircon.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestTest {
    private static final Metadata LONGEST_METADATA =
            new Metadata(ContentKind.FILE, "語".repeat(255), "a/" + "b".repeat(Metadata.MAX_MEDIA_TYPE_LENGTH - 2));

    @Property(seed = "1", tries = 300)
    void rootOfEverySizeFitsOneChunk(
            @ForAll @LongRange(max = FileLayout.MAX_SIZE_BYTES) long size, @ForAll @IntRange(max = 30) int shift) {
        FileLayout layout = new FileLayout(size >> shift);
        byte[] block = Manifest.encode(LONGEST_METADATA, layout, new byte[0]);
        int plaintextBytes =
                RootMirrors.BODY_BYTES - ChunkCipher.OVERHEAD_BYTES - (layout.isInline() ? 0 : KeyTable.SIZE_BYTES);
        Manifest manifest = Manifest.decode(FileFormat.VERSION_2, Arrays.copyOf(block, plaintextBytes));

        assertThat(manifest.getMetadata()).isEqualTo(LONGEST_METADATA);
        assertThat(manifest.getLayout()).isEqualTo(layout);
        assertThat(layout.isInline() || layout.locateBlockKey(0).parent().equals(BlockPosition.ROOT))
                .isTrue();
    }

    @Test
    void treeIsShallow() {
        assertThat(new FileLayout(28_000_000).getTopLevel()).isZero();
        assertThat(new FileLayout(21_000_000_000L).getTopLevel()).isOne();
        assertThat(new FileLayout(FileLayout.MAX_SIZE_BYTES).getTopLevel()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, FileLayout.MAX_SIZE_BYTES + 1, Long.MAX_VALUE})
    void impossibleSizeIsRefused(long sizeBytes) {
        byte[] block = Manifest.encode(Metadata.ofFile("a"), new FileLayout(0), new byte[0]);
        ByteBuffer.wrap(block).putLong(2, sizeBytes);
        assertThatThrownBy(() -> Manifest.decode(FileFormat.VERSION_2, block))
                .isInstanceOf(MalformedContentException.class);
    }

    @Property(seed = "2", tries = 2000)
    void mutatedRootIsRefusedOrDescribesAValidLayout(@ForAll @IntRange(max = 40) int index, @ForAll byte value) {
        byte[] block = Manifest.encode(Metadata.ofFile("a.pdf"), new FileLayout(7_000_000), new byte[0]);
        block[index] = value;
        try {
            assertThat(Manifest.decode(FileFormat.VERSION_2, block).getLayout().getTopLevel())
                    .isBetween(0, 2);
        } catch (MalformedContentException e) {
            assertThat(e.getMessage()).doesNotContain("a.pdf");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"..", ".", "a/b", "/", "a\nb", "\033[2J"})
    void nameThatIsNoSafeSegmentIsRefused(String name) {
        assertThatThrownBy(() -> Metadata.ofFile(name)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void mediaTypeFollowsTheExtension() {
        assertThat(Stream.of("#1?.PDF", "a.mp4", "a.webm", "a.epub", "a.mp3", "a.svg", "pdf", "a.")
                        .map(name -> Metadata.ofFile(name).mediaType()))
                .containsExactly(
                        "application/pdf",
                        "video/mp4",
                        "video/webm",
                        "application/epub+zip",
                        "audio/mpeg",
                        "image/svg+xml",
                        MediaTypes.BINARY,
                        MediaTypes.BINARY);
    }
}
