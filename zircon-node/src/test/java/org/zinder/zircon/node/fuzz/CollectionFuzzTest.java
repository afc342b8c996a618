package org.zinder.zircon.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.zinder.zircon.core.collection.CollectionEntry;
import org.zinder.zircon.core.collection.CollectionReader;
import org.zinder.zircon.core.collection.CollectionRoot;
import org.zinder.zircon.core.collection.Description;
import org.zinder.zircon.core.collection.ListingItem;
import org.zinder.zircon.core.collection.SearchQuery;
import org.zinder.zircon.core.file.EntryPaths;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.core.file.FileLayout;
import org.zinder.zircon.core.file.MalformedContentException;
import org.zinder.zircon.core.table.Compression;
import org.zinder.zircon.core.table.Page;
import org.zinder.zircon.core.table.PageAddress;
import org.zinder.zircon.core.table.PageSource;
import org.zinder.zircon.node.collection.MemoryPages;
import org.zinder.zircon.node.collection.SyntheticCatalog;
import org.zinder.zircon.node.search.FoldingAnalyzer;

/**
 * The input is the index of a page or of the root, followed by its replacement before compression. Every read of the
 * resulting collection must give safe paths in order, or refuse it as malformed.
 */
class CollectionFuzzTest implements FuzzTarget {
    private final MemoryPages pages = new MemoryPages();
    private final CollectionRoot root;
    private final List<PageAddress> addresses;

    CollectionFuzzTest() throws IOException {
        List<CollectionEntry> entries = new ArrayList<>(new SyntheticCatalog(1, 40).createEntries(4));
        entries.add(entries.getFirst().withPath("a.pdf"));
        entries.add(new CollectionEntry(new FileEntry("empty/", 0, 0), null, Description.NONE));
        root = pages.writeEdition(CollectionRoot.EMPTY, entries, List.of()).root();
        addresses = List.copyOf(pages.getBlocks().keySet());
    }

    @Override
    public List<byte[]> createSeeds() {
        List<byte[]> bodies = new ArrayList<>();
        pages.getBlocks().values().forEach(block -> bodies.add(Compression.expandBytes(block, 0)));
        bodies.add(Compression.expandBytes(root.encode(), 1));
        return IntStream.range(0, bodies.size())
                .mapToObj(index -> prependByte(index, bodies.get(index)))
                .toList();
    }

    @Override
    public boolean checkInput(byte[] input) throws IOException {
        if (input.length == 0) {
            return false;
        }
        int replacedIndex = Math.min(Byte.toUnsignedInt(input[0]), addresses.size());
        byte[] block = Compression.compressBytes(Arrays.copyOfRange(input, 1, input.length));
        PageSource source = new PageSource() {
            @Override
            public void prefetchPage(PageAddress address) {}

            @Override
            public Page getPage(PageAddress address) {
                int index = address.blockIndex() % addresses.size();
                return index == replacedIndex ? new Page(block) : pages.getPage(addresses.get(index));
            }
        };
        try {
            readEverything(new CollectionReader(
                    replacedIndex < addresses.size()
                            ? root
                            : CollectionRoot.decode(prependByte(CollectionRoot.VERSION, block)),
                    source));
            return true;
        } catch (MalformedContentException refusal) {
            return false;
        }
    }

    private static void readEverything(CollectionReader reader) throws IOException {
        List<CollectionEntry> entries = reader.listEntries("", "").readAll();
        assertThat(entries)
                .extracting(CollectionEntry::getPath)
                .allMatch(EntryPaths::isValid)
                .doesNotHaveDuplicates()
                .isSortedAccordingTo(EntryPaths::compare);
        for (CollectionEntry entry : entries) {
            assertThat(reader.findEntry(entry.getPath())).contains(entry);
            assertThat(entry.file().getEndOffset()).isBetween(0L, FileLayout.MAX_SIZE_BYTES);
        }
        List<ListingItem> items = reader.listChildren("").readAll();
        for (String words : List.of("pdf", "e*")) {
            reader.searchFiles(new SearchQuery(words, "", FoldingAnalyzer.INSTANCE), 10, items::add);
        }
        assertThat(items).extracting(ListingItem::path).allMatch(EntryPaths::isValid);
        assertThat(reader.locateOffset("", 0).file().sizeBytes()).isPositive();
    }

    private static byte[] prependByte(int value, byte[] bytes) {
        return ByteBuffer.allocate(1 + bytes.length)
                .put((byte) value)
                .put(bytes)
                .array();
    }
}
