package org.zinder.zircon.node.transfer;

import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.client.InsertResult;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

/** Thread-safe access to a node's {@link ChunkSession}s. Cancelling a returned future cancels its request. */
public interface ChunkNetwork {
    /** Opens a session for one file. */
    Session openSession();

    /** The session for single chunks that belong to no file. Closing it has no effect. */
    Session getSharedSession();

    /** Whether this node's invite permits inserts. */
    boolean canInsert();

    /** Whether the node resumed from a pause of seconds within the last {@code period}. */
    default boolean wasPausedWithin(Duration period) {
        return false;
    }

    /** How late the node's timers have recently run, which shows a shortage of CPU time. At most 0.5 s. */
    default Duration getLag() {
        return Duration.ZERO;
    }

    /** See {@link ChunkSession}. Futures complete on the node's thread, so dependent stages must not block. */
    interface Session extends AutoCloseable {
        CompletableFuture<FetchResult> fetch(ChunkKey key, ChunkSession.Urgency urgency);

        CompletableFuture<InsertResult> insert(Chunk chunk);

        CompletableFuture<OptionalInt> countReplicas(ChunkKey key);

        @Override
        void close();
    }
}
