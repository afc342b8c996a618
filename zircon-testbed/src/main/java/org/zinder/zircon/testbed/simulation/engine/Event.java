package org.zinder.zircon.testbed.simulation.engine;

import org.jspecify.annotations.Nullable;

/** An action at a simulated time. It is a node of an intrusive list, so it may be in one queue at a time. */
public abstract class Event {
    long timeNanos;

    @Nullable
    Event next;

    /** The preceding event in a bucket of the timing wheel. It is null for the first one, and outside the wheel. */
    @Nullable
    Event previous;

    protected abstract void run();
}
