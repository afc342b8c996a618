package org.zinder.zircon.core.client;

import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.ColorSet;

/** One submission of a task through one tunnel. */
final class Attempt {
    final Task task;
    final Tunnel tunnel;
    final ColorSet allowedColors;
    final int requestId;
    final long sentAtNanos;

    /** The window that this attempt occupies, or null for an interactive task. */
    final @Nullable Window window;

    /** Whether the exit confirmed receipt. */
    boolean received;

    Attempt(
            Task task,
            Tunnel tunnel,
            ColorSet allowedColors,
            int requestId,
            long sentAtNanos,
            @Nullable Window window) {
        this.task = task;
        this.tunnel = tunnel;
        this.allowedColors = allowedColors;
        this.requestId = requestId;
        this.sentAtNanos = sentAtNanos;
        this.window = window;
    }

    boolean isBulkFetch() {
        return window == tunnel.fetchWindow;
    }
}
