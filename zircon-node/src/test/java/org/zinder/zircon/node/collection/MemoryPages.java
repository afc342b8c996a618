package org.zinder.zircon.node.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.zinder.zircon.core.collection.ChangeSet;
import org.zinder.zircon.core.collection.CollectionEntry;
import org.zinder.zircon.core.collection.CollectionReader;
import org.zinder.zircon.core.collection.CollectionRoot;
import org.zinder.zircon.core.collection.EditionWriter;
import org.zinder.zircon.core.file.ChunkCipher;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.table.Page;
import org.zinder.zircon.core.table.PageAddress;
import org.zinder.zircon.core.table.PageSink;
import org.zinder.zircon.core.table.PageSource;
import org.zinder.zircon.node.search.FoldingAnalyzer;

/** Pages in a list. It counts fetches, and round trips as if each fetch took one and any number could overlap. */
public final class MemoryPages implements PageSource, PageSink {
    private static final int PAGES_PER_PACK = 512;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<PageAddress, byte[]> blocks = new LinkedHashMap<>();
    private final Map<PageAddress, Integer> arrivalRounds = new HashMap<>();
    private final Map<PageAddress, SoftReference<Page>> decodedPages = new HashMap<>();
    private FileLink pack = SyntheticCatalog.createLink(random);
    private int packPageCount;
    private int roundTripCount;

    @Override
    public Supplier<PageAddress> writePage(byte[] block) {
        assertThat(block.length).isLessThanOrEqualTo(ChunkCipher.BLOCK_BYTES);
        if (packPageCount == PAGES_PER_PACK) {
            flushPages();
        }
        PageAddress address = new PageAddress(
                pack, packPageCount++, SyntheticCatalog.createLink(random).rootKey());
        blocks.put(address, block);
        return () -> {
            assertThat(address.pack()).as("the page is flushed").isNotSameAs(pack);
            return address;
        };
    }

    @Override
    public void flushPages() {
        pack = SyntheticCatalog.createLink(random);
        packPageCount = 0;
    }

    @Override
    public void prefetchPage(PageAddress address) {
        arrivalRounds.putIfAbsent(address, roundTripCount + 1);
    }

    @Override
    public Page getPage(PageAddress address) {
        prefetchPage(address);
        roundTripCount = Math.max(roundTripCount, arrivalRounds.get(address));
        Page page =
                decodedPages.getOrDefault(address, new SoftReference<>(null)).get();
        if (page == null) {
            page = new Page(blocks.get(address));
            decodedPages.put(address, new SoftReference<>(page));
        }
        return page;
    }

    /** The stored blocks, which a test may replace. */
    public Map<PageAddress, byte[]> getBlocks() {
        return blocks;
    }

    /** Makes the next read cold. */
    public void resetCounts() {
        arrivalRounds.clear();
        decodedPages.clear();
        roundTripCount = 0;
    }

    public int getFetchCount() {
        return arrivalRounds.size();
    }

    public int getRoundTripCount() {
        return roundTripCount;
    }

    /** Writes the edition that {@code entries} and {@code removedPaths} make of {@code base}, and decodes its root again. */
    public CollectionReader writeEdition(
            CollectionRoot base, Collection<CollectionEntry> entries, Collection<String> removedPaths)
            throws IOException {
        ChangeSet changes = new ChangeSet(new CollectionReader(base, this), entries, removedPaths);
        return new CollectionReader(
                CollectionRoot.decode(EditionWriter.writeEdition(changes, FoldingAnalyzer.INSTANCE, this)
                        .encode()),
                this);
    }
}
