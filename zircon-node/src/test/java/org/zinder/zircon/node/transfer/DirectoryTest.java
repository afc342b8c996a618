package org.zinder.zircon.node.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinder.zircon.node.transfer.Transfers.readRange;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.file.DirectoryEncoder;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.MalformedContentException;
import org.zinder.zircon.core.file.Metadata;

class DirectoryTest {
    private final MemoryChunkNetwork network = new MemoryChunkNetwork();
    private final FileService service = new FileService(network);

    @Test
    void lookupAmongManyEntriesFetchesFewChunks() throws IOException {
        List<String> paths = IntStream.range(100_000, 200_000)
                .mapToObj(number -> "كتب/" + number / 1000 + "/文書 " + number + ".pdf")
                .toList();
        try (Publication publication = service.open(publishDirectory(packDirectory(paths, 1)))) {
            FileEntry entry = publication.findFile(paths.get(77_777)).orElseThrow();
            assertThat(readRange(publication, entry, 0, entry.sizeBytes()))
                    .asString(UTF_8)
                    .isEqualTo(paths.get(77_777));
            assertThat(network.getFetchCount()).isLessThanOrEqualTo(6);
            assertThat(publication.listEntries("كتب/150/", paths.get(50_009), 5000))
                    .extracting(FileEntry::path)
                    .isEqualTo(paths.subList(50_010, 51_000));
            List<String> listedPaths = new ArrayList<>();
            publication.forEachEntry("", listed -> listedPaths.add(listed.path()));
            assertThat(listedPaths).isEqualTo(paths);
        }
    }

    @Test
    void filesAndSubdirectoriesAreToldApart() throws IOException {
        try (Publication publication =
                service.open(publishDirectory(packDirectory(List.of("a.txt", "a/b", "ab", "e/"), 1)))) {
            for (String path : List.of("", "a", "e")) {
                assertThat(publication.containsDirectory(path)).isTrue();
                assertThat(publication.findFile(path)).isEmpty();
            }
            for (String path : List.of("a.", "ab", "b", "a/../a", "0", "z")) {
                assertThat(publication.containsDirectory(path)).isFalse();
                assertThat(publication.findFile(path).isPresent()).isEqualTo(path.equals("ab"));
            }
        }
    }

    @Test
    void checkNamesTheFileThatIsLost() throws IOException {
        FileLink link = publishDirectory(packDirectory(List.of("a", "b", "c"), 3_000_000));
        network.getInsertedKeys().subList(110, 151).forEach(network::removeChunk);
        List<FileHealth> files = new ArrayList<>();
        try (Publication publication = service.open(link)) {
            assertThat(publication.check("", files::add).chunkCount())
                    .isEqualTo(network.getInsertedKeys().size());
        }
        assertThat(files)
                .extracting(FileHealth::state)
                .containsExactly(HealthState.INTACT, HealthState.LOST, HealthState.INTACT);
        assertThat(files.get(1).missingChunkCount()).isEqualTo(41);
    }

    @Test
    void packedDirectoryThatContradictsItsListingGetsNoLink() {
        byte[] packed = packDirectory(List.of("a", "b"), 10);
        for (int length : new int[] {0, 8, packed.length - 1, packed.length + 1}) {
            assertThatThrownBy(() -> publishDirectory(Arrays.copyOf(packed, length)))
                    .isInstanceOf(MalformedContentException.class);
        }
    }

    private FileLink publishDirectory(byte[] packed) throws IOException {
        return service.publish(Metadata.ofDirectory("books"), new ByteArrayInputStream(packed));
    }

    /** Each file holds its path {@code repeatCount} times. */
    private static byte[] packDirectory(List<String> paths, int repeatCount) {
        DirectoryEncoder encoder = new DirectoryEncoder();
        ByteArrayOutputStream files = new ByteArrayOutputStream();
        for (String path : paths) {
            byte[] content = path.repeat(path.endsWith("/") ? 0 : repeatCount).getBytes(UTF_8);
            encoder.addEntry(path, content.length);
            files.writeBytes(content);
        }
        byte[] listing = encoder.finish();
        return ByteBuffer.allocate(listing.length + files.size())
                .put(listing)
                .put(files.toByteArray())
                .array();
    }
}
