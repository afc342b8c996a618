package org.zinder.zircon.core.storage;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.NodeSettings;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.link.Neighbor;
import org.zinder.zircon.core.link.Responder;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.message.StorageNotice;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.ring.RingView;

/** The entry point of the storage protocols. */
@SuppressWarnings("UnusedVariable")
public final class Storage {
    private final Host host;

    public Storage(Host host, NodeSettings settings, RingView ring) {
        this.host = host;
    }

    public void start() {}

    /** Called after any change of the ring neighbors, the ring position, the settled flag or the size test. */
    public void onRingChanged() {}

    /** Called at every greedy hop of a fetch. Calls back with null, possibly inside this call, if it has no copy. */
    public void readLocalChunk(ChunkKey key, Consumer<@Nullable Chunk> callback) {
        host.chunkStore().read(key, stored -> callback.accept(stored == null ? null : stored.chunk()));
    }

    /**
     * Runs an operation for which this node knows no closer responsive node of {@code allowedColors}. Calls back
     * exactly once. A fetch sends nothing to nodes of other colors.
     */
    public void coordinate(Operation.OnChunk operation, ColorSet allowedColors, Consumer<Answer> callback) {
        callback.accept(FetchResult.RETRY_LATER);
    }

    /** The sender is a volunteer or a publisher, but need not be a ring neighbor of this node. */
    public void handleQuery(Neighbor sender, StorageQuery query, Responder responder) {
        responder.respond(FetchResult.RETRY_LATER, TrafficClass.CONTROL);
    }

    public void handleNotice(Neighbor sender, StorageNotice notice) {}

    public StorageStatus getStatus() {
        return new StorageStatus(false, false, 0, 0, 0, 0);
    }
}
