package org.zinder.zircon.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinder.zircon.core.collection.ChangeSet;
import org.zinder.zircon.core.collection.CollectionEntry;
import org.zinder.zircon.core.collection.CollectionReader;
import org.zinder.zircon.core.collection.CollectionRoot;
import org.zinder.zircon.core.collection.Description;
import org.zinder.zircon.core.collection.EditionWriter;
import org.zinder.zircon.core.collection.SearchQuery;
import org.zinder.zircon.core.collection.TermAnalyzer;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.node.collection.MemoryPages;

/** Searches an index with the terms that release 0.2.0 wrote. */
class OlderIndexTest {
    @ParameterizedTest
    @ValueSource(strings = {"مكتبات.pdf", "scans/1974г.pdf", "The Qur’an’s history.pdf"})
    void fileIsFoundByItsExtension(String path) throws IOException {
        assertThat(searchPath("pdf", path)).containsExactly(path);
    }

    @Test
    @ExpectedToFail(value = "0.2.0 indexed only the stem", withExceptions = AssertionError.class)
    void prefixThatEndsInsideAnArabicSuffixIsFound() throws IOException {
        assertThat(searchPath("مكتبا*", "مكتبات.pdf")).hasSize(1);
    }

    @Test
    @ExpectedToFail(
            value = "0.2.0 gave the digits the script of the preceding word",
            withExceptions = AssertionError.class)
    void numberWithACyrillicSuffixIsFoundAfterALatinWord() throws IOException {
        assertThat(searchPath("1974г", "scans/1974г.pdf")).hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "0.2.0 removed either all apostrophes or none", withExceptions = AssertionError.class)
    void wordWithTwoApostrophesIsFound() throws IOException {
        assertThat(searchPath("quran", "The Qur’an’s history.pdf")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"№12", "№ 13", "Acme™", "รายงาน2563"})
    void wordIsFoundAsWritten(String word) throws IOException {
        assertThat(searchPath(word, word + ".pdf")).hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "0.2.0 indexed only the term no12", withExceptions = AssertionError.class)
    void numberAfterANumeroSignIsFound() throws IOException {
        assertThat(searchPath("12", "Правда №12.pdf")).hasSize(1);
    }

    private static List<String> searchPath(String word, String path) throws IOException {
        MemoryPages pages = new MemoryPages();
        List<CollectionEntry> entries = List.of(new CollectionEntry(new FileEntry(path, 0, 0), null, Description.NONE));
        CollectionRoot root = EditionWriter.writeEdition(
                new ChangeSet(new CollectionReader(CollectionRoot.EMPTY, pages), entries, List.of()),
                new OlderAnalyzer(),
                pages);
        List<String> matches = new ArrayList<>();
        new CollectionReader(root, pages)
                .searchFiles(new SearchQuery(word, "", FoldingAnalyzer.INSTANCE), 10, item -> matches.add(item.path()));
        return matches;
    }

    /** Without CJK text, 0.2.0 indexed the query terms, once without apostrophes and once with them as separators. */
    private static final class OlderAnalyzer implements TermAnalyzer {
        @Override
        public Set<String> extractIndexTerms(String text) {
            Set<String> terms = new HashSet<>(extractQueryTerms(text));
            terms.addAll(extractQueryTerms(text.replace('’', ' ')));
            return terms;
        }

        @Override
        public List<String> extractQueryTerms(String text) {
            return FoldingAnalyzer.INSTANCE.extractQueryTerms(text);
        }
    }
}
