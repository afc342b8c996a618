package org.zinder.zircon.testbed.simulation;

import org.jspecify.annotations.Nullable;
import org.zinder.zircon.testbed.simulation.engine.Event;

/** An event of one node process. A pause postpones it and a crash drops it. */
abstract class ProcessEvent extends Event {
    @Nullable
    FetchTrace trace;

    abstract NodeProcess getProcess();

    abstract void handle();

    @Override
    protected final void run() {
        getProcess().dispatch(this);
    }
}
