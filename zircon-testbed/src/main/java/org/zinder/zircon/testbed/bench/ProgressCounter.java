package org.zinder.zircon.testbed.bench;

import java.time.Duration;
import java.util.function.Consumer;
import org.zinder.zircon.node.config.Units;

/** Prints how many bytes of a long step are done, at most once in each interval. */
final class ProgressCounter {
    private static final Duration INTERVAL = Duration.ofSeconds(10);

    private final String verb;
    private final long totalBytes;
    private final Consumer<String> progress;
    private final long startNanos = System.nanoTime();
    private long printedNanos = startNanos;
    private long doneBytes;

    ProgressCounter(String verb, long totalBytes, Consumer<String> progress) {
        this.verb = verb;
        this.totalBytes = totalBytes;
        this.progress = progress;
    }

    synchronized void add(long bytes) {
        doneBytes += bytes;
        if (System.nanoTime() - printedNanos > INTERVAL.toNanos()) {
            printSummary();
        }
    }

    synchronized void printSummary() {
        printedNanos = System.nanoTime();
        progress.accept(verb + " " + Units.formatBytes(doneBytes) + " of " + Units.formatBytes(totalBytes) + " in "
                + Duration.ofNanos(printedNanos - startNanos).toSeconds() + " s");
    }
}
