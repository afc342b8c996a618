package org.zinder.zircon.node.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.node.transfer.Transfers.readContent;
import static org.zinder.zircon.node.transfer.Transfers.readRange;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.Metadata;
import org.zinder.zircon.core.model.Chunk;

/** The fixture is a directory of format version 1: a link, a root, two data chunks and a parity chunk. */
class FileFixtureTest {
    private static final List<String> CHUNK_NAMES = List.of("data-0", "data-1", "parity-0", "root");

    private final MemoryChunkNetwork network = new MemoryChunkNetwork();
    private final FileService service = new FileService(network);

    @ParameterizedTest
    @ValueSource(strings = {"data-0", "data-1", "parity-0"})
    void fixtureOpensWithoutAnyOneChunkOfItsStripe(String lostName) throws IOException {
        for (String name : CHUNK_NAMES) {
            if (!name.equals(lostName)) {
                network.addChunk(Chunk.of(readFixture(name + ".chunk")));
            }
        }
        try (Publication publication = service.open(FileLink.parse(new String(readFixture("link.txt"), UTF_8)))) {
            assertThat(publication.getMetadata()).isEqualTo(Metadata.ofDirectory("archive"));
            assertThat(publication.listEntries("", "", 10))
                    .extracting(FileEntry::path)
                    .containsExactly("empty/", "notes.txt", "книги/том.txt");
            FileEntry entry = publication.findFile("книги/том.txt").orElseThrow();
            assertThat(readRange(publication, entry, 0, entry.sizeBytes()))
                    .asString(UTF_8)
                    .isEqualTo("zircon\n".repeat(6000));
        }
    }

    @Test
    void encoderReproducesTheFixture() throws IOException {
        for (String name : CHUNK_NAMES) {
            network.addChunk(Chunk.of(readFixture(name + ".chunk")));
        }
        FileLink link = FileLink.parse(new String(readFixture("link.txt"), UTF_8));
        InputStream content = new ByteArrayInputStream(readContent(service, link));
        String token = Checkpoint.createInitial(link.fileKey()).toToken();
        assertThat(service.publish(Metadata.ofDirectory("archive"), content, null, token))
                .isEqualTo(link);
    }

    private static byte[] readFixture(String name) throws IOException {
        try (InputStream stream = FileFixtureTest.class.getResourceAsStream("/fixtures/file-v1/" + name)) {
            return stream.readAllBytes();
        }
    }
}
