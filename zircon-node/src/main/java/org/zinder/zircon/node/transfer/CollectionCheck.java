package org.zinder.zircon.node.transfer;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.zinder.zircon.core.file.ChunkCipher;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.table.Cursor;
import org.zinder.zircon.core.table.Level;
import org.zinder.zircon.core.table.PageAddress;
import org.zinder.zircon.core.table.PageReference;
import org.zinder.zircon.core.table.Table;

/**
 * Counts the replicas of a collection's files and pages, with one {@link HealthCheck} for each link that holds some.
 * The summary counts a chunk again if a later file repeats it, so that memory stays constant.
 */
final class CollectionCheck implements AutoCloseable {
    private static final int MAX_OPEN_CHECK_COUNT = 32;

    private final OpenCollection collection;
    private final SequencedMap<FileLink, SourceCheck> openChecks = new LinkedHashMap<>();
    private HealthSummary summary = new HealthSummary(HealthState.INTACT, 0, 0, new TreeMap<>(), 0);

    /** {@code check} accepts only ranges from {@code nextOffset} on. */
    private record SourceCheck(HealthCheck check, long nextOffset) {}

    private CollectionCheck(OpenCollection collection) {
        this.collection = collection;
    }

    /** Checks {@code root} and {@code files}, and with {@code includesPages} the whole catalog and search index. */
    static HealthSummary checkEdition(
            OpenCollection collection,
            SharedContent root,
            Cursor<FileEntry> files,
            boolean includesPages,
            Consumer<FileHealth> onFile)
            throws IOException {
        try (CollectionCheck check = new CollectionCheck(collection);
                HealthCheck rootCheck = new HealthCheck(root.getTree(), root.getSizeBytes())) {
            rootCheck.checkRange(new FileEntry("", 0, root.getSizeBytes()));
            for (FileEntry file; (file = files.readNext()) != null; ) {
                onFile.accept(
                        (file.source() == null ? rootCheck : check.getCheck(file.source(), file)).checkFile(file));
            }
            for (Table table : includesPages ? collection.getReader().root().listTables() : List.<Table>of()) {
                for (Level level : table.getLevels()) {
                    check.checkLevel(level);
                }
            }
            return rootCheck.finish().combine(check.finish());
        }
    }

    private void checkLevel(Level level) throws IOException {
        for (PageReference reference : level.references()) {
            checkPage(reference.getAddress());
            if (level.hasIndex()) {
                for (PageReference leaf :
                        level.listLeaves(collection.getReader().source(), reference.getRange(), Integer.MAX_VALUE)) {
                    checkPage(leaf.getAddress());
                }
            }
        }
    }

    private void checkPage(PageAddress page) throws IOException {
        FileEntry range = new FileEntry("", page.getOffset(), ChunkCipher.BLOCK_BYTES);
        getCheck(page.pack(), range).checkRange(range);
    }

    private HealthSummary finish() throws IOException {
        while (!openChecks.isEmpty()) {
            finishCheck(openChecks.pollFirstEntry().getValue());
        }
        return summary;
    }

    @Override
    public void close() {
        openChecks.values().forEach(source -> source.check().close());
    }

    private HealthCheck getCheck(FileLink link, FileEntry range) throws IOException {
        SharedContent content = collection.getSource(link, range.getEndOffset());
        SourceCheck previous = openChecks.remove(link);
        if (previous != null && range.offset() < previous.nextOffset()) {
            finishCheck(previous);
            previous = null;
        }
        HealthCheck check =
                previous == null ? new HealthCheck(content.getTree(), content.getSizeBytes()) : previous.check();
        long lastBlockOffset = (range.getEndOffset() - 1) / ChunkCipher.BLOCK_BYTES * ChunkCipher.BLOCK_BYTES;
        openChecks.putLast(link, new SourceCheck(check, lastBlockOffset));
        if (openChecks.size() > MAX_OPEN_CHECK_COUNT) {
            finishCheck(openChecks.pollFirstEntry().getValue());
        }
        return check;
    }

    private void finishCheck(SourceCheck source) throws IOException {
        try (HealthCheck check = source.check()) {
            summary = summary.combine(check.finish());
        }
    }
}
