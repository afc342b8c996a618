package org.zinder.zircon.testbed.simulation.engine;

import org.jspecify.annotations.Nullable;

/** An action at a simulated time. It is a node of an intrusive list, so it may be in one queue at a time. */
public abstract class Event {
    long timeNanos;

    @Nullable
    Event next;

    protected abstract void run();

    /** A cancelled event stays in its bucket and is dropped when that bucket is next loaded. */
    protected boolean isCancelled() {
        return false;
    }
}
