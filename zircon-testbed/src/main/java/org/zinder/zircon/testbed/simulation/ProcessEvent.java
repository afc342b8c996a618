package org.zinder.zircon.testbed.simulation;

import org.jspecify.annotations.Nullable;
import org.zinder.zircon.testbed.simulation.engine.Event;

/** An event of one node process. A pause postpones it and a crash drops it. */
abstract class ProcessEvent extends Event {
    @Nullable
    FetchTrace trace;

    /** Whether the event has its turn on a {@link SharedCore} reserved. */
    boolean queued;

    abstract NodeProcess getProcess();

    abstract void handle();

    /** Reserves the event's turn on {@code core}, and returns its time. */
    long reserveTurn(SharedCore core) {
        return core.addWork(0);
    }

    @Override
    protected final void run() {
        getProcess().dispatch(this);
    }
}
