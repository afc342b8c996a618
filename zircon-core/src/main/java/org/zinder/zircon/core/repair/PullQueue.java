package org.zinder.zircon.core.repair;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.link.Neighbor;
import org.zinder.zircon.core.link.Responder;
import org.zinder.zircon.core.message.StorageQuery;

/**
 * The pulls that wait at a holder: by priority, and then in order of arrival.
 */
final class PullQueue {
    /** Then a waiting pull of another sender goes first, so that false priorities cannot stop repair. */
    static final int MAX_CONSECUTIVE_TURNS = 3;

    record Entry(Neighbor sender, StorageQuery.Pull pull, Responder responder, long arrivalNanos) {}

    /** {@link Uploader} limits the size. */
    private final List<Entry> entries = new ArrayList<>(0);

    private @Nullable Neighbor lastSender;
    private int turnCount;

    void addEntry(Entry entry) {
        entries.add(entry);
    }

    /** Returns whether {@code entry} was still waiting. */
    boolean removeEntry(Entry entry) {
        return entries.remove(entry);
    }

    @Nullable
    Entry pollEntry() {
        Entry next = entries.stream()
                .min(Comparator.<Entry, Boolean>comparing(
                                entry -> turnCount >= MAX_CONSECUTIVE_TURNS && entry.sender.equals(lastSender))
                        .thenComparingInt(entry -> entry.pull.priority()))
                .orElse(null);
        if (next != null) {
            entries.remove(next);
            turnCount = next.sender.equals(lastSender) ? Math.min(turnCount + 1, MAX_CONSECUTIVE_TURNS) : 1;
            lastSender = next.sender;
        }
        return next;
    }
}
