package org.zinder.zircon.node.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    @ParameterizedTest
    @CsvSource({
        // Pattern, then the files omitted by put, by add of that directory alone, and by add of several arguments.
        "private, private/b, private/b, private/b",
        "/private, private/b, private/b, private/b",
        "./private/, private/b, private/b, private/b",
        "ROOT/scans/2020/private, private/b, private/b, private/b",
        "2020/private, '', private/b, private/b",
        "/2020/private, '', private/b, private/b",
        "scans/2020/private, '', private/b, private/b",
        "/scans/2020/private, '', private/b, private/b",
        "/scans/*/private/, '', private/b, private/b",
        "**/scans/2020/private/*, private/b, private/b, private/b",
        "**/2020/?, a|2020/c, a|2020/c, a|2020/c",
        "**/2020/*/, private/b|2020/c, private/b|2020/c, private/b|2020/c",
        "**/2020/*/*, private/b|2020/c, private/b|2020/c, private/b|2020/c",
        "2020/*, 2020/c, 2020/c, a|private/b|2020/c",
        "/2020/*, 2020/c, 2020/c, a|private/b|2020/c",
        "**/2020/**, 2020/c, 2020/c, a|private/b|2020/c",
        "**/scans/**, '', '', a|private/b|2020/c",
        "/scans/2020, '', '', a|private/b|2020/c",
        "*/a, '', '', ''",
        "**/.*/*/a, '', '', ''",
        "/scans/2021/private, '', '', ''"
    })
    void patternOmitsTheSameFilesForEachSpelling(
            String pattern, String expectedForPut, String expectedForOnlyArgument, String expectedForSeveral)
            throws IOException {
        createFiles("scans/2020/a", "scans/2020/private/b", "scans/2020/2020/c");
        Path root = input.resolve("scans/2020");
        Path link = Files.createSymbolicLink(
                Files.createDirectories(input.resolve("links/scans")).resolve("2020"), root);
        Path relative = Path.of("").toAbsolutePath().relativize(root);
        List<String> patterns =
                List.of(pattern.replace("ROOT", input.toRealPath().toString()));

        for (Path argument :
                List.of(root, relative, Path.of(relative + "/"), root.resolve("."), root.resolve("private/.."), link)) {
            assertThat(listOmittedFiles(argument, new SourceFilter(false, patterns), false))
                    .as("put %s", argument)
                    .isEqualTo(expectedForPut);
            for (boolean isOnlyArgument : List.of(true, false)) {
                SourceFilter filter = new SourceFilter(false, patterns);
                filter.setArgument(argument, isOnlyArgument);
                boolean isSkipped = isOnlyArgument ? filter.excludesAllEntries() : filter.excludesArgument(argument);
                assertThat(listOmittedFiles(argument, filter, isSkipped))
                        .as("add %s, isOnlyArgument=%s", argument, isOnlyArgument)
                        .isEqualTo(isOnlyArgument ? expectedForOnlyArgument : expectedForSeveral);
            }
        }
    }

    private static String listOmittedFiles(Path argument, SourceFilter filter, boolean isSkipped) throws IOException {
        List<String> publishedPaths = new LocalSource(argument, null, filter).listPublishedPaths();
        return Stream.of("a", "private/b", "2020/c")
                .filter(path -> isSkipped || !publishedPaths.contains(path))
                .collect(Collectors.joining("|"));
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
