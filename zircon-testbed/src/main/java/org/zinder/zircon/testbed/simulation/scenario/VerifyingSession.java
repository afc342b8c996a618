package org.zinder.zircon.testbed.simulation.scenario;

import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.client.InsertResult;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

/** Passes each fetch result to {@code verifier} before the caller sees it. */
record VerifyingSession(ChunkSession delegate, BiConsumer<ChunkKey, FetchResult> verifier) implements ChunkSession {
    @Override
    public Cancellable fetch(ChunkKey key, Urgency urgency, Consumer<FetchResult> callback) {
        return delegate.fetch(key, urgency, result -> {
            verifier.accept(key, result);
            callback.accept(result);
        });
    }

    @Override
    public Cancellable insert(Chunk chunk, Consumer<InsertResult> callback) {
        return delegate.insert(chunk, callback);
    }

    @Override
    public Cancellable countReplicas(ChunkKey key, Consumer<OptionalInt> callback) {
        return delegate.countReplicas(key, callback);
    }

    @Override
    public void close() {
        delegate.close();
    }
}
