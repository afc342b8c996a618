package org.zinder.zircon.node.transfer;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.client.InsertResult;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

/**
 * Runs the callbacks of one transfer on that transfer's thread. Its state then needs no lock, and decryption and
 * recovery stay off the node's thread. The queue holds at most one callback per request.
 */
final class CallerThreadSession implements ChunkSession {
    private final ChunkNetwork.Session session;
    private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    private final Set<Request> pendingRequests = new HashSet<>();

    CallerThreadSession(ChunkNetwork.Session session) {
        this.session = session;
    }

    @Override
    public Cancellable fetch(ChunkKey key, Urgency urgency, Consumer<FetchResult> callback) {
        return register(session.fetch(key, urgency), FetchResult.RETRY_LATER, callback);
    }

    @Override
    public Cancellable insert(Chunk chunk, Consumer<InsertResult> callback) {
        return register(session.insert(chunk), InsertResult.RETRY_LATER, callback);
    }

    @Override
    public Cancellable countReplicas(ChunkKey key, Consumer<OptionalInt> callback) {
        return register(session.countReplicas(key), OptionalInt.empty(), callback);
    }

    /** Cancels this transfer's requests. The underlying session may serve other transfers and stays open. */
    @Override
    public void close() {
        List.copyOf(pendingRequests).forEach(Request::cancel);
        callbacks.clear();
    }

    /** Waits for one callback, and runs all that are ready. Every request ends by a deadline of the node. */
    void awaitCallbacks() throws IOException {
        Blocking.await(callbacks::take).run();
        runReadyCallbacks();
    }

    void runReadyCallbacks() {
        for (Runnable callback = callbacks.poll(); callback != null; callback = callbacks.poll()) {
            callback.run();
        }
    }

    private <T> Cancellable register(CompletableFuture<T> future, T failureResult, Consumer<T> callback) {
        Request request = new Request(future);
        pendingRequests.add(request);
        var _ = future.whenComplete((result, error) -> callbacks.add(() -> {
            if (pendingRequests.remove(request)) {
                callback.accept(error == null ? result : failureResult);
            }
        }));
        return request;
    }

    private final class Request implements Cancellable {
        private final CompletableFuture<?> future;

        Request(CompletableFuture<?> future) {
            this.future = future;
        }

        @Override
        public void cancel() {
            if (pendingRequests.remove(this)) {
                future.cancel(false);
            }
        }
    }
}
