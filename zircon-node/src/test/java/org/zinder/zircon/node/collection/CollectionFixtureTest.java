package org.zinder.zircon.node.collection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.collection.CollectionEntry;
import org.zinder.zircon.core.collection.CollectionReader;
import org.zinder.zircon.core.collection.CollectionRoot;
import org.zinder.zircon.core.collection.ContentHash;
import org.zinder.zircon.core.collection.Description;
import org.zinder.zircon.core.collection.DirectoryTotals;
import org.zinder.zircon.core.collection.EditionComparison;
import org.zinder.zircon.core.collection.ListingItem;
import org.zinder.zircon.core.collection.SearchQuery;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.model.Sha256;
import org.zinder.zircon.core.table.Page;
import org.zinder.zircon.core.table.PageAddress;
import org.zinder.zircon.core.table.PageSource;
import org.zinder.zircon.node.fuzz.Fixtures;
import org.zinder.zircon.node.search.FoldingAnalyzer;

/**
 * The fixture is the second edition of a collection, with index pages, an upper level and a tombstone. Its first line is
 * the root, and each other line the chunk key and the block of a page.
 */
class CollectionFixtureTest implements PageSource {
    private static final FileLink SOURCE = FileLink.fromBytes(HexFormat.of().parseHex("01" + "ab".repeat(64)));
    private static final ContentHash HASH = new ContentHash(Sha256.computeDigest(new byte[1]));
    private static final CollectionEntry BOOK = new CollectionEntry(
            new FileEntry("книги/Łódź.pdf", 5, 700, SOURCE),
            HASH,
            new Description("红楼梦 الكتاب", "Ƙasar", "1901", "pl"));

    private final List<String> lines = new String(Fixtures.readResource("fixtures/collection-v2.txt"), UTF_8)
            .lines()
            .toList();
    private final CollectionReader edition =
            new CollectionReader(CollectionRoot.decode(Base64.getDecoder().decode(lines.getFirst())), this);

    @Override
    public void prefetchPage(PageAddress address) {}

    @Override
    public Page getPage(PageAddress address) {
        String prefix = address.chunkKey().toHex() + " ";
        return new Page(Base64.getDecoder()
                .decode(lines.stream()
                        .filter(line -> line.startsWith(prefix))
                        .findFirst()
                        .orElseThrow()
                        .substring(prefix.length())));
    }

    @Test
    void entriesAndTotalsAreRead() throws IOException {
        assertThat(edition.listEntries("", "").readAll()).isEqualTo(listExpectedEntries());
        assertThat(edition.findTotals("книги/")).contains(new DirectoryTotals(1, 1, 700));
        assertThat(edition.root().totals()).isEqualTo(new DirectoryTotals(1001, 1000, 700));
        assertThat(edition.root().termVersion()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"lodz", "КНИГИ", "楼梦", "红", "كتاب", "kasar", "1901 pl"})
    void storedTermsAreThoseOfTheAnalyzer(String word) throws IOException {
        List<ListingItem> matches = new ArrayList<>();
        CollectionRoot root = edition.root();
        // With its own term version of 0, the search would not read the postings.
        CollectionRoot indexedRoot = new CollectionRoot(
                root.totals(),
                root.nextDocumentId(),
                root.entries(),
                root.postings(),
                root.documents(),
                FoldingAnalyzer.INSTANCE.getTermVersion());
        new CollectionReader(indexedRoot, this)
                .searchFiles(new SearchQuery(word, "", FoldingAnalyzer.INSTANCE), 10, matches::add);
        assertThat(matches).containsExactly(BOOK.toListingItem());
    }

    @Test
    void storedHashesAndDigestsServeTheNextEdition() throws IOException {
        assertThat(edition.findContents(List.of(HASH))).isEqualTo(Map.of(HASH, BOOK));
        assertThat(EditionComparison.findCandidatePaths(edition, listExpectedEntries()))
                .contains("filler/1999")
                .hasSizeLessThan(100);
    }

    /** Long, repetitive descriptions fill many pages with few stored bytes. */
    static List<CollectionEntry> listExpectedEntries() {
        String text = "x".repeat(2000);
        List<CollectionEntry> entries = new ArrayList<>();
        entries.add(new CollectionEntry(new FileEntry("empty/", 0, 0), null, Description.NONE));
        IntStream.range(1000, 1999)
                .forEach(index -> entries.add(new CollectionEntry(
                        new FileEntry("filler/" + index, 0, 0), null, new Description(text, text, text, text))));
        entries.add(BOOK);
        return entries;
    }
}
