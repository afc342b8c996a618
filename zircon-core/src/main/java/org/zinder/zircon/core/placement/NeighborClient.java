package org.zinder.zircon.core.placement;

import java.time.Duration;
import java.util.function.Consumer;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.StorageQuery;

/** Sends a storage query to any node of a view, this node included. */
public interface NeighborClient {
    /** Calls back exactly once, never inside this call. */
    void request(NeighborView view, int index, StorageQuery query, Duration timeout, Consumer<Answer> callback);
}
