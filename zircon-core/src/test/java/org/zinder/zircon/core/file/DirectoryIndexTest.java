package org.zinder.zircon.core.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryIndexTest {
    @ParameterizedTest
    @ValueSource(strings = {"../aaa", "/a/aaa", "a/../a", "aa//aa", "aaa/..", "./aaaa", "aa\0aaa"})
    void pathThatCouldLeaveTheDirectoryIsRefusedByWriterAndReader(String path) {
        assertThatThrownBy(() -> new DirectoryEncoder().addEntry(path, 1)).isInstanceOf(IllegalArgumentException.class);
        DirectoryEncoder encoder = new DirectoryEncoder();
        encoder.addEntry("xxxxxx", 1);
        byte[] listing =
                new String(encoder.finish(), UTF_8).replace("xxxxxx", path).getBytes(UTF_8);
        assertThatThrownBy(() -> decodeEntries(listing)).hasMessage(EntryPaths.RULES);
    }

    @Test
    void versionOneFixtureOpensAndIsReproduced() {
        byte[] listing = HexFormat.of()
                .parseHex("01" + "0000000f"
                        + "000161" + "0002" + "0017" + "0000000000000009"
                        + "000161" + "0000000000000009" + "0002622f" + "0000000000000000");
        DirectoryEncoder encoder = new DirectoryEncoder();
        encoder.addEntry("a", 9);
        encoder.addEntry("b/", 0);

        assertThat(decodeEntries(listing)).containsExactly(new FileEntry("a", 43, 9), new FileEntry("b/", 52, 0));
        assertThat(encoder.finish()).isEqualTo(listing);
    }

    @Test
    void oversizedPageTableIsRefusedFromTheHeader() {
        assertThatThrownBy(() -> DirectoryIndex.decodeTableLength(new byte[] {1, 0x7f, 0, 0, 0}, Long.MAX_VALUE))
                .isInstanceOf(MalformedContentException.class);
    }

    @Property(seed = "1", tries = 3000)
    void mutatedListingIsRefusedOrHasSafeDisjointEntries(
            @ForAll @IntRange(max = 1000) int position, @ForAll byte value) {
        DirectoryEncoder encoder = new DirectoryEncoder();
        List.of("a/.b", "a/c/", "ü").forEach(path -> encoder.addEntry(path, path.endsWith("/") ? 0 : 9));
        byte[] listing = encoder.finish();
        listing[position % listing.length] = value;
        try {
            long endOffset = 0;
            for (FileEntry entry : decodeEntries(listing)) {
                assertThat(entry.path().split("/")).doesNotContain("", "..");
                assertThat(entry.offset()).isBetween(endOffset, entry.getEndOffset());
                endOffset = entry.getEndOffset();
            }
        } catch (MalformedContentException e) {
            assertThat(e.getMessage()).doesNotContain("a/");
        }
    }

    private static List<FileEntry> decodeEntries(byte[] listing) {
        int tableBytes =
                DirectoryIndex.decodeTableLength(Arrays.copyOf(listing, DirectoryIndex.HEADER_BYTES), Long.MAX_VALUE);
        DirectoryIndex index = DirectoryIndex.decodeTable(
                Arrays.copyOfRange(listing, DirectoryIndex.HEADER_BYTES, DirectoryIndex.HEADER_BYTES + tableBytes));
        List<FileEntry> entries = new ArrayList<>();
        for (int pageIndex = 0; pageIndex < index.getPages().size(); pageIndex++) {
            DirectoryIndex.Page page = index.getPages().get(pageIndex);
            entries.addAll(index.decodePage(
                    pageIndex, Arrays.copyOfRange(listing, (int) page.offset(), (int) page.offset() + page.length())));
        }
        return entries;
    }
}
