package org.zinder.zircon.testbed.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs a blocking action for many items on a bounded number of virtual threads. */
public final class Parallel {
    private Parallel() {}

    /** A blocking action on one item. */
    public interface Action<T> {
        void run(T item) throws IOException, InterruptedException;
    }

    /** The first failure interrupts the other actions and is rethrown once they have ended. */
    public static <T> void forEach(Iterable<T> items, int concurrency, Action<T> action)
            throws IOException, InterruptedException {
        Iterator<T> iterator = items.iterator();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            CompletionService<Boolean> workers = new ExecutorCompletionService<>(executor);
            for (int index = 0; index < concurrency; index++) {
                var _ = workers.submit(() -> drain(iterator, action));
            }
            try {
                for (int index = 0; index < concurrency; index++) {
                    workers.take().get();
                }
            } catch (ExecutionException e) {
                switch (e.getCause()) {
                    case IOException cause -> throw cause;
                    case UncheckedIOException cause -> throw cause.getCause();
                    case RuntimeException cause -> throw cause;
                    case null, default -> throw new IllegalStateException(e);
                }
            } finally {
                executor.shutdownNow();
            }
        }
    }

    private static <T> boolean drain(Iterator<T> iterator, Action<T> action) throws IOException, InterruptedException {
        for (Optional<T> item = takeNext(iterator); item.isPresent(); item = takeNext(iterator)) {
            action.run(item.get());
        }
        return true;
    }

    private static <T> Optional<T> takeNext(Iterator<T> iterator) {
        synchronized (iterator) {
            return iterator.hasNext() && !Thread.currentThread().isInterrupted()
                    ? Optional.of(iterator.next())
                    : Optional.empty();
        }
    }
}
