package org.zinder.zircon.testbed.simulation;

import org.jspecify.annotations.Nullable;
import org.zinder.zircon.testbed.simulation.engine.Shard;

/** What the nodes of one engine shard share. One thread at a time accesses it. */
final class NodeShard {
    final Shard events;
    TrafficStatistics statistics = new TrafficStatistics();

    /** The fetch that caused the running event. Timers and messages inherit it. */
    @Nullable
    FetchTrace currentTrace;

    NodeShard(Shard events) {
        this.events = events;
    }
}
