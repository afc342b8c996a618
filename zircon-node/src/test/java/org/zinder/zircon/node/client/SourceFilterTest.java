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
    @ValueSource(strings = {"", "[a"})
    void invalidPatternIsRefused(String pattern) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new SourceFilter(false, List.of(pattern)))
                .withMessageContaining("pattern '" + pattern + "'");
    }
}
