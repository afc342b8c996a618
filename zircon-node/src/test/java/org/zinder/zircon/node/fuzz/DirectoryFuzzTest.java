package org.zinder.zircon.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinder.zircon.core.file.DirectoryEncoder;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.MalformedContentException;
import org.zinder.zircon.core.file.Metadata;
import org.zinder.zircon.node.transfer.FileService;
import org.zinder.zircon.node.transfer.MemoryChunkNetwork;
import org.zinder.zircon.node.transfer.Publication;

/** The input is a packed directory. Whatever the node agrees to publish must list and read back consistently. */
class DirectoryFuzzTest implements FuzzTarget {
    @Override
    public List<byte[]> createSeeds() {
        return List.of(
                packDirectory(Stream.of("a/.b", "a/c/", "a/d.pdf", "ü")),
                packDirectory(IntStream.range(0, 5).mapToObj(index -> index + "x".repeat(4000))));
    }

    @Override
    public boolean checkInput(byte[] input) throws IOException {
        FileService service = new FileService(new MemoryChunkNetwork());
        FileLink link;
        try {
            link = service.publish(Metadata.ofDirectory("d"), new ByteArrayInputStream(input));
        } catch (MalformedContentException refusal) {
            return false;
        }
        try (Publication publication = service.open(link)) {
            List<FileEntry> entries = new ArrayList<>();
            publication.forEachEntry("", entries::add);
            long endOffset = 0;
            for (FileEntry entry : entries) {
                assertThat(entry.path().split("/")).doesNotContain("", ".", "..");
                assertThat(entry.offset()).isBetween(endOffset, entry.getEndOffset());
                endOffset = entry.getEndOffset();
                if (!entry.isEmptyDirectory()) {
                    assertThat(publication.findFile(entry.path())).contains(entry);
                }
            }
            assertThat(endOffset).isEqualTo(entries.isEmpty() ? 0 : input.length);
        }
        return true;
    }

    private static byte[] packDirectory(Stream<String> paths) {
        DirectoryEncoder encoder = new DirectoryEncoder();
        List<String> sortedPaths = paths.toList();
        sortedPaths.forEach(path -> encoder.addEntry(path, path.endsWith("/") ? 0 : 1));
        byte[] listing = encoder.finish();
        return Arrays.copyOf(
                listing,
                listing.length
                        + (int) sortedPaths.stream()
                                .filter(path -> !path.endsWith("/"))
                                .count());
    }
}
