package org.zinder.zircon.node.store;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The single writer. Changes that arrive during one commit share the next, so a lone write waits for no timer and a slow
 * disk gets large groups.
 */
final class GroupCommitter {
    /** At most 16 MiB of chunks. A change beyond this fails at once. */
    static final int MAX_QUEUED_CHANGES = 512;

    private final Database database;
    private final SerialExecutor executor;
    private final BlockingQueue<QueuedChange> queue = new LinkedBlockingQueue<>(MAX_QUEUED_CHANGES);
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private final AtomicReference<@Nullable Runnable> optionalWrite = new AtomicReference<>();

    interface Change {
        /** Returns what to run once the transaction is durable. */
        Runnable apply(Transaction transaction) throws IOException, SQLException;
    }

    private record QueuedChange(Change change, Runnable onFailure) {}

    GroupCommitter(Database database, Executor pool) {
        this.database = database;
        this.executor = new SerialExecutor(pool);
    }

    void submit(Change change, Runnable onFailure) {
        if (!database.isStalled() && queue.offer(new QueuedChange(change, onFailure))) {
            scheduleStep();
        } else {
            onFailure.run();
        }
    }

    /** For an optional write, which must not block a second thread on a frozen disk. It replaces one that still waits. */
    void runBetweenCommits(Runnable write) {
        optionalWrite.set(write);
        scheduleStep();
    }

    /** Runs pending changes and the database's maintenance soon. */
    void scheduleStep() {
        if (scheduled.compareAndSet(false, true)) {
            executor.trySubmit(this::runStep);
        }
    }

    private void runStep() {
        scheduled.set(false);
        boolean needsMaintenance = database.runMaintenance();
        List<QueuedChange> group = new ArrayList<>();
        queue.drainTo(group, Database.MAX_CHANGES_PER_TRANSACTION);
        if (!group.isEmpty()) {
            commitGroup(group);
        }
        if (optionalWrite.getAndSet(null) instanceof Runnable write) {
            write.run();
        }
        // A group can free slots or reveal corruption, so maintenance follows each.
        if (needsMaintenance || !group.isEmpty()) {
            scheduleStep();
        }
    }

    private void commitGroup(List<QueuedChange> group) {
        List<Runnable> completions = new ArrayList<>();
        boolean isDurable = database.commitChanges(transaction -> {
            for (QueuedChange queued : group) {
                completions.add(queued.change().apply(transaction));
            }
        });
        if (isDurable) {
            completions.forEach(Runnable::run);
        } else {
            group.forEach(queued -> queued.onFailure().run());
        }
    }
}
