package org.zinder.zircon.core.collection;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.core.model.Sha256;
import org.zinder.zircon.core.table.FieldWriter;
import org.zinder.zircon.core.table.KeyRange;
import org.zinder.zircon.core.table.Level;
import org.zinder.zircon.core.table.Page;
import org.zinder.zircon.core.table.PageReference;
import org.zinder.zircon.core.table.PageSource;
import org.zinder.zircon.core.table.Row;
import org.zinder.zircon.core.table.Table;

/**
 * Narrows down where a complete list of entries differs from an edition, without fetching the whole entry table. The
 * reference to each leaf of the lowest level has a digest of the leaf's entries, and a leaf is fetched only if the
 * list's entries in its range have another digest.
 */
public final class EditionComparison {
    private static final int DIGEST_BYTES = 16;
    private static final int READ_AHEAD_COUNT = 256;

    private EditionComparison() {}

    /** A superset of the paths that {@code entries} add, change or lack. An entry with a hash needs no source. */
    public static Set<String> findCandidatePaths(CollectionReader edition, Collection<CollectionEntry> entries)
            throws IOException {
        Table table = edition.root().entries();
        PageSource source = edition.source();
        table.prefetchReferences(source, KeyRange.ALL, Integer.MAX_VALUE);
        Set<String> paths = new HashSet<>();
        for (Level level : table.getLevels().subList(0, table.getLevels().size() - 1)) {
            level.scanRows(source, KeyRange.ALL, READ_AHEAD_COUNT).forEach(row -> addPath(paths, row));
        }
        NavigableMap<byte[], CollectionEntry> unmatchedEntries = new TreeMap<>(Arrays::compareUnsigned);
        entries.stream()
                .filter(entry -> !paths.contains(entry.getPath()))
                .forEach(entry -> unmatchedEntries.put(EntryRows.encodeEntryKey(entry.getPath()), entry));
        List<PageReference> differingLeaves = new ArrayList<>();
        for (PageReference leaf : table.getLevels().getLast().listLeaves(source, KeyRange.ALL, Integer.MAX_VALUE)) {
            Collection<CollectionEntry> leafEntries =
                    leaf.getRange().selectKeys(unmatchedEntries).values();
            if (leaf.hasDigest(computeDigest(leafEntries))) {
                leafEntries.clear();
            } else {
                source.prefetchPage(leaf.getAddress());
                differingLeaves.add(leaf);
            }
        }
        unmatchedEntries.values().forEach(entry -> paths.add(entry.getPath()));
        for (PageReference leaf : differingLeaves) {
            Page page = leaf.readPage(source);
            IntStream.range(0, page.getRowCount()).forEach(index -> addPath(paths, page.getRow(index)));
        }
        return paths;
    }

    static byte[] computeLeafDigest(List<Row> rows) {
        return computeDigest(rows.stream()
                .filter(row -> !EntryRows.isDirectoryRow(row))
                .map(EntryRows::decodeEntry)
                .toList());
    }

    private static void addPath(Set<String> paths, Row row) {
        if (!EntryRows.isDirectoryRow(row)) {
            paths.add(EntryRows.decodePath(row));
        }
    }

    private static byte[] computeDigest(Collection<CollectionEntry> entries) {
        FieldWriter writer = new FieldWriter();
        for (CollectionEntry entry : entries) {
            FileEntry file = entry.file();
            entry.description().write(writer.writeString(file.path()).writeNumber(file.sizeBytes()));
            if (entry.hash() != null) {
                writer.writeBytes(entry.hash().toBytes());
            } else if (file.source() != null) {
                writer.writeLink(file.source()).writeNumber(file.offset());
            }
        }
        return Arrays.copyOf(Sha256.computeDigest(writer.toBytes()), DIGEST_BYTES);
    }
}
