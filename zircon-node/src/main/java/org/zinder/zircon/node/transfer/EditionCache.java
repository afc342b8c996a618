package org.zinder.zircon.node.transfer;

import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.name.NameRecord;

/**
 * The newest known edition of recently used names, in memory only ({@code no-traces}). It saves a resolve its first
 * round, and never replaces the resolve. Thread-safe.
 */
final class EditionCache {
    /** Beyond this count the least recently updated name is dropped. */
    private static final int MAX_NAME_COUNT = 64;

    /** Bounds the time for which memory shows that a name was read. */
    private static final Executor EXPIRY_EXECUTOR = CompletableFuture.delayedExecutor(10, TimeUnit.MINUTES);

    private final LinkedHashMap<FileLink, NameRecord> records = new LinkedHashMap<>();

    synchronized @Nullable NameRecord findRecord(FileLink name) {
        return records.get(name);
    }

    synchronized void addRecord(FileLink name, NameRecord record) {
        if (records.isEmpty()) {
            EXPIRY_EXECUTOR.execute(this::clearRecords);
        }
        records.putLast(name, NameRecord.selectNewer(records.get(name), record));
        if (records.size() > MAX_NAME_COUNT) {
            records.pollFirstEntry();
        }
    }

    private synchronized void clearRecords() {
        records.clear();
    }
}
