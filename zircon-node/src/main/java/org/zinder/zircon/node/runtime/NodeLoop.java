package org.zinder.zircon.node.runtime;

import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.node.transport.FailureLog;

/**
 * One node's view of an event loop that other nodes may share. A task that throws is counted and logged, and the node
 * continues. After {@link #stop}, the node's timers and callbacks are dropped.
 */
final class NodeLoop implements Scheduler, Executor {
    private final EventLoop eventLoop;
    private final long originNanos = System.nanoTime();
    private final FailureLog failures = new FailureLog();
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
        return failures.getFailureCount();
    }

    void stop() {
        stopped = true;
    }

    private void runTask(Runnable task) {
        if (!stopped) {
            failures.runAndRecord("Task", task);
        }
    }
}
