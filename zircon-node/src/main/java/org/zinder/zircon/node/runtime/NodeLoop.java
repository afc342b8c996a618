package org.zinder.zircon.node.runtime;

import io.netty.channel.EventLoop;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.host.Scheduler;

/**
 * One node's view of an event loop that other nodes may share. A task that throws is counted and logged, and the node
 * continues. After {@link #stop}, the node's timers and callbacks are dropped.
 */
final class NodeLoop implements Scheduler, Executor {
    private static final Logger LOG = LoggerFactory.getLogger(NodeLoop.class);
    private static final int MAX_LOGGED_FAILURES = 100;

    private final EventLoop eventLoop;
    private final long originNanos = System.nanoTime();
    private long failedTaskCount;
    private volatile boolean stopped;

    NodeLoop(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime() - originNanos;
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        Future<?> timer = eventLoop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> timer.cancel(false);
    }

    @Override
    public void execute(Runnable task) {
        if (!stopped) {
            eventLoop.execute(() -> runTask(task));
        }
    }

    /** Runs {@code task} on the event loop and waits for its result. */
    <T> T callAndWait(Supplier<T> task) {
        if (eventLoop.inEventLoop()) {
            return task.get();
        }
        try {
            return CompletableFuture.supplyAsync(task, eventLoop).join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }

    void runAndWait(Runnable task) {
        callAndWait(() -> {
            task.run();
            return true;
        });
    }

    /** Must be called on the event loop. */
    long getFailedTaskCount() {
        return failedTaskCount;
    }

    void stop() {
        stopped = true;
    }

    private void runTask(Runnable task) {
        if (stopped) {
            return;
        }
        try {
            task.run();
        } catch (RuntimeException | AssertionError | StackOverflowError failure) {
            if (++failedTaskCount <= MAX_LOGGED_FAILURES) {
                // The exception's message may contain a key or a peer, so only its class and frames are logged.
                LOG.error(
                        "Task failed with {} at {}",
                        failure.getClass().getName(),
                        Arrays.toString(failure.getStackTrace()));
            }
        }
    }
}
