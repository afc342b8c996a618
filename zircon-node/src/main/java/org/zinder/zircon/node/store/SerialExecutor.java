package org.zinder.zircon.node.store;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs tasks in order on a shared pool, and yields the thread after each, so that many stores share it fairly. */
public final class SerialExecutor {
    static final int MAX_QUEUED_TASKS = 4096;

    private static final Logger LOG = LoggerFactory.getLogger(SerialExecutor.class);

    private final Executor pool;

    /** The head stays in the queue while it runs. */
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    public SerialExecutor(Executor pool) {
        this.pool = pool;
    }

    /** An executor that is shut down belongs to a node that has stopped, and nothing waits for its tasks. */
    static void executeUnlessShutDown(Executor executor, Runnable task) {
        try {
            executor.execute(task);
        } catch (RejectedExecutionException e) {
            LOG.debug("Dropped a chunk store task after shutdown", e);
        }
    }

    /** Returns false if the queue is full. */
    public boolean trySubmit(Runnable task) {
        synchronized (tasks) {
            if (tasks.size() >= MAX_QUEUED_TASKS) {
                return false;
            }
            tasks.add(task);
            if (tasks.size() > 1) {
                return true;
            }
        }
        executeUnlessShutDown(pool, () -> runTask(task));
        return true;
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } finally {
            Runnable next;
            synchronized (tasks) {
                tasks.remove();
                next = tasks.peek();
            }
            if (next != null) {
                executeUnlessShutDown(pool, () -> runTask(next));
            }
        }
    }
}
