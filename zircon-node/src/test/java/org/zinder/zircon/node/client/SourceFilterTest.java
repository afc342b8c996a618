package org.zinder.zircon.node.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SourceFilterTest extends ClientFixture {
    @Test
    void hiddenFilesAndPartialDownloadsAreNotPublished() throws IOException {
        createFiles(".git/config", "a/.env", "a/b.txt");
        Path staging = interruptDownload(uploadPath(input.resolve("a/.env")), 1);
        Files.move(staging, input.resolve(output.relativize(staging)));

        assertThat(describeTree(downloader.download(uploadPath(input), output).path()))
                .containsOnlyKeys("", "a", "a/b.txt");
    }

    @ParameterizedTest
    @CsvSource({
        "*.tmp, a.tmp|old/b.tmp",
        "old, new/old|old",
        "old/, old",
        "/old, old",
        "./old/*.tmp, old/b.tmp",
        "**/b.*, old/b.tmp",
        "INPUT/new/, new",
        "c [draft].txt, c [draft].txt",
        "caf\u00e9, cafe\u0301"
    })
    void patternExcludesNamesAndPaths(String pattern, String expectedPaths) throws IOException {
        createFiles("a.tmp", "old/b.tmp", "new/old", "c [draft].txt", "cafe\u0301");
        SourceFilter filter = new SourceFilter(false, List.of(pattern.replace("INPUT", input.toString()), "typo"));

        assertThat(new LocalSource(input, null, filter).getSkippedPaths().keySet())
                .map(path -> input.relativize(path).toString())
                .containsExactly(expectedPaths.split("\\|"));
        assertThat(filter.getUnmatchedPatterns()).containsExactly("typo");
    }

    @ParameterizedTest
    @CsvSource({
        "./notes.txt, notes.txt",
        "./*.txt, notes.txt",
        "./drafts/, drafts",
        "./**/notes.txt, books/notes.txt|notes.txt"
    })
    void leadingDotSegmentAnchorsThePattern(String pattern, String expectedPaths) throws IOException {
        createFiles("notes.txt", "books/notes.txt", "drafts/a.pdf", "books/drafts/b.pdf");
        SourceFilter filter = new SourceFilter(false, List.of(pattern));

        assertThat(new LocalSource(input, null, filter).getSkippedPaths().keySet())
                .map(path -> input.relativize(path).toString())
                .containsExactly(expectedPaths.split("\\|"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "[a"})
    void invalidPatternIsRefused(String pattern) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new SourceFilter(false, List.of(pattern)))
                .withMessageContaining("pattern '" + pattern + "'");
    }

    @ParameterizedTest
    @CsvSource({"**/backup/**, backup/old.txt", "*/*.pdf, books/book.pdf", "**/archive/*, ''", "ROOT/*.pdf, report.pdf"
    })
    void wildcardMatchesOnlyInsideTheDirectory(String pattern, String expectedPath) throws IOException {
        createFiles("backup/archive/backup/old.txt", "backup/archive/books/book.pdf", "backup/archive/report.pdf");
        Path root = input.resolve("backup/archive");
        SourceFilter filter = new SourceFilter(false, List.of(pattern.replace("ROOT", root.toString())));

        assertThat(new LocalSource(root, null, filter).getSkippedPaths().keySet())
                .containsExactlyElementsOf(expectedPath.isEmpty() ? List.of() : List.of(root.resolve(expectedPath)));
    }

    @ParameterizedTest
    @CsvSource({
        "ROOT/**.tmp, false, a.pdf",
        "ROOT/*/b.tmp, false, a.pdf",
        "2024/b.tmp, false, a.pdf",
        "ROOT/*.tmp, false, a.pdf|b.tmp",
        "ROOT/2024, true, a.pdf|b.tmp",
        "ROOT/, true, a.pdf|b.tmp"
    })
    void patternMatchesFromAParentOfTheArgument(String pattern, boolean isExcluded, String expectedPaths)
            throws IOException {
        createFiles("scans [old]/2024/a.pdf", "scans [old]/2024/b.tmp");
        Path root = input.resolve("scans [old]");
        Path argument = root.resolve("2024");
        SourceFilter filter = new SourceFilter(false, List.of(pattern.replace("ROOT", root.toString())));

        filter.setArgument(argument);

        assertThat(filter.excludesArgument(argument)).isEqualTo(isExcluded);
        assertThat(new LocalSource(argument, null, filter).listPublishedPaths())
                .containsExactly(expectedPaths.split("\\|"));
    }

    @Test
    void parentOfASymbolicLinkIsPublishedUnderItsOwnName() throws IOException {
        createFiles("private/child/a.txt", "public/b.txt");
        Path link = Files.createSymbolicLink(input.resolve("public/link"), input.resolve("private/child"));

        assertThat(new LocalSource(link.resolve(".."), null).getMetadata().name())
                .isEqualTo("private");
        assertThat(new LocalSource(link.resolve("."), null).getMetadata().name())
                .isEqualTo("link");
    }
}
