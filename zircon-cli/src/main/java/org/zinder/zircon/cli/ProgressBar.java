package org.zinder.zircon.cli;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.function.LongSupplier;
import org.zinder.zircon.node.client.ProgressListener;
import org.zinder.zircon.node.config.Units;

/** Redraws one terminal line with the progress, the recent rate and the remaining time of a transfer. */
final class ProgressBar implements ProgressListener, AutoCloseable {
    private static final long REDRAW_INTERVAL_NANOS = Duration.ofMillis(150).toNanos();
    private static final int MAX_SAMPLE_COUNT = 32;
    private static final int BAR_WIDTH = 20;
    private static final int LINE_WIDTH = 78;

    private record Sample(long timeNanos, long completedBytes) {}

    private final PrintWriter terminal;
    private final boolean enabled;
    private final LongSupplier nanoClock;
    private final Deque<Sample> samples = new ArrayDeque<>();

    ProgressBar(PrintWriter terminal, boolean enabled, LongSupplier nanoClock) {
        this.terminal = terminal;
        this.enabled = enabled;
        this.nanoClock = nanoClock;
    }

    @Override
    public synchronized void onProgress(long completedBytes, long totalBytes) {
        long nowNanos = nanoClock.getAsLong();
        if (!enabled || (!samples.isEmpty() && nowNanos - samples.getLast().timeNanos() < REDRAW_INTERVAL_NANOS)) {
            return;
        }
        samples.add(new Sample(nowNanos, completedBytes));
        if (samples.size() > MAX_SAMPLE_COUNT) {
            samples.removeFirst();
        }
        drawLine(formatLine(completedBytes, totalBytes));
    }

    /** Erases the line. */
    @Override
    public synchronized void close() {
        if (!samples.isEmpty()) {
            drawLine("");
        }
    }

    private String formatLine(long completedBytes, long totalBytes) {
        Sample first = samples.getFirst();
        double seconds = (samples.getLast().timeNanos() - first.timeNanos()) / 1e9;
        long bytesPerSecond = seconds == 0 ? 0 : (long) ((completedBytes - first.completedBytes()) / seconds);
        String rate = bytesPerSecond <= 0 ? "" : "  " + Units.formatBytes(bytesPerSecond) + "/s";
        if (totalBytes <= 0) {
            return Units.formatBytes(completedBytes) + rate;
        }
        int filledWidth = Math.clamp(completedBytes * BAR_WIDTH / totalBytes, 0, BAR_WIDTH);
        String remaining = bytesPerSecond <= 0
                ? ""
                : "  " + formatDuration(Math.ceilDiv(totalBytes - completedBytes, bytesPerSecond)) + " left";
        return "[" + "#".repeat(filledWidth) + "-".repeat(BAR_WIDTH - filledWidth) + "] "
                + completedBytes * 100 / totalBytes + "%  " + Units.formatBytes(completedBytes) + " of "
                + Units.formatBytes(totalBytes) + rate + remaining;
    }

    private static String formatDuration(long seconds) {
        return seconds < 3600
                ? String.format(Locale.ROOT, "%d:%02d", seconds / 60, seconds % 60)
                : String.format(Locale.ROOT, "%d:%02d:%02d", seconds / 3600, seconds / 60 % 60, seconds % 60);
    }

    private void drawLine(String line) {
        terminal.print("\r" + line + " ".repeat(Math.max(0, LINE_WIDTH - line.length())) + "\r");
        terminal.flush();
    }
}
