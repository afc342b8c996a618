package org.zinder.zircon.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.file.DirectoryEncoder;
import org.zinder.zircon.core.file.EntryPaths;
import org.zinder.zircon.core.file.LinkTarget;
import org.zinder.zircon.core.file.Metadata;

class SubstituteNameTest extends ClientFixture {
    private static final String LONG_NAME = "書".repeat(93);

    @Test
    void namesThatAreTooLongAreSubstitutedAndReportedAfterAResume() throws IOException {
        List<String> paths = List.of("a.txt", LONG_NAME + ".pdf", LONG_NAME + "/b.txt", LONG_NAME + "2.pdf");
        LinkTarget target = publishPaths(paths);
        interruptDownload(target, 500);

        Downloader.Result result = downloader.download(target, output);

        assertThat(result.resumedBytes()).isGreaterThan(500);
        assertThat(readFiles(result.path())).containsExactlyInAnyOrderElementsOf(paths);
        assertThat(result.substitutes())
                .extracting(SubstituteName::publishedPath)
                .containsExactly(LONG_NAME + ".pdf", LONG_NAME + "/", LONG_NAME + "2.pdf");
        assertThat(result.substitutes().getFirst().savedPath())
                .hasExtension("pdf")
                .content(UTF_8)
                .isEqualTo(paths.get(1));
    }

    @Test
    void pathThatExceedsTheSystemLimitIsSaved() throws IOException {
        List<String> paths = List.of("directory/".repeat(409) + "a.txt");

        Downloader.Result result = downloader.download(publishPaths(paths), output);

        assertThat(readFiles(result.path())).isEqualTo(paths);
        assertThat(result.substitutes()).isNotEmpty();
    }

    @Test
    void reservedCharactersAndNamesThatDifferInCaseAreSubstituted() throws IOException {
        List<String> paths =
                List.of("A.txt", "a.txt", "Dir/x", "dir/x", "why?.txt", "c: d.txt", "..\\..\\x", "f", "f/g");
        try (FileSystem fileSystem = Jimfs.newFileSystem(Configuration.windows())) {
            Downloader.Result result = downloader.download(publishPaths(paths), fileSystem.getPath("C:\\work"));

            assertThat(readFiles(result.path())).containsExactlyInAnyOrderElementsOf(paths);
            assertThat(result.substitutes())
                    .allMatch(name -> Files.exists(name.savedPath()))
                    .extracting(SubstituteName::publishedPath)
                    .containsExactlyInAnyOrder("books?", "a.txt", "dir/", "why?.txt", "c: d.txt", "..\\..\\x", "f/");
        }
    }

    @Test
    void fullDiskIsAnErrorAlthoughTheRootHasAFreeEntry() throws IOException {
        OutputTree tree = new OutputTree(output);
        Path fullDirectory = tree.createEntry("books/");

        assertThatThrownBy(() -> tree.allocateEntry("books/a.txt", (path, _) -> {
                    if (path.startsWith(fullDirectory)) {
                        throw new FileSystemException(path.toString(), null, "No space left on device");
                    }
                    Files.createFile(path);
                }))
                .hasMessageContaining("No space left");
        assertThat(tree.listSubstitutes(output)).isEmpty();
    }

    /** The content of each file is its path. */
    private LinkTarget publishPaths(List<String> paths) throws IOException {
        List<String> sortedPaths = paths.stream().sorted(EntryPaths::compare).toList();
        DirectoryEncoder encoder = new DirectoryEncoder();
        sortedPaths.forEach(path -> encoder.addEntry(path, path.getBytes(UTF_8).length));
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        content.write(encoder.finish());
        content.write(String.join("", sortedPaths).getBytes(UTF_8));
        return new LinkTarget(
                client.publish(Metadata.ofDirectory("books?"), new ByteArrayInputStream(content.toByteArray())), "");
    }

    private static List<String> readFiles(Path root) throws IOException {
        List<String> contents = new ArrayList<>();
        for (Path path : LocalFiles.listRecursively(root)) {
            if (Files.isRegularFile(path)) {
                contents.add(Files.readString(path));
            }
        }
        return contents;
    }
}
