package org.zinder.zircon.core.name;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.client.InsertResult;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.SignedChunk;
import org.zinder.zircon.core.request.PendingKey;
import org.zinder.zircon.core.request.RequestGroup;

/**
 * A network with only the promised behavior. Requests take effect and are answered in a random order. A fetch sees every
 * saved chunk, and at random those whose insert is running or has failed.
 */
final class SeriesNetwork implements ChunkSession {
    final Set<SignedChunk> savedChunks = new HashSet<>();
    final Set<ChunkKey> refusedKeys = new HashSet<>();
    double failureProbability;
    boolean givesOldestHint;
    int fetchCount;

    private final Random random;
    private final List<SignedChunk> unsavedChunks = new ArrayList<>();
    private final List<Runnable> events = new ArrayList<>();

    SeriesNetwork(Random random) {
        this.random = random;
    }

    void addEvent(Runnable event) {
        events.add(event);
    }

    void runEvents() {
        while (!events.isEmpty()) {
            // The bias to the latest event lets one publisher run many steps while another waits.
            events.remove(random.nextInt(4) > 0 ? events.size() - 1 : random.nextInt(events.size()))
                    .run();
        }
    }

    void runOldestEvents(int maxCount) {
        for (int count = 0; count < maxCount && !events.isEmpty(); count++) {
            events.removeFirst().run();
        }
    }

    List<Runnable> removeEvents() {
        List<Runnable> removed = List.copyOf(events);
        events.clear();
        return removed;
    }

    /** Does what repair does to the copies that failed inserts have left. */
    void saveAllWrittenChunks() {
        savedChunks.addAll(unsavedChunks);
    }

    /** Returns the removed chunks that were saved. */
    List<SignedChunk> removeChunks(Predicate<SignedChunk> filter) {
        List<SignedChunk> removed = savedChunks.stream().filter(filter).toList();
        savedChunks.removeIf(filter);
        unsavedChunks.removeIf(filter);
        return removed;
    }

    /** Answers all open requests at a time, in the order of their start, and returns the number of such rounds. */
    int runRounds() {
        int stepCount = 0;
        for (; !events.isEmpty(); stepCount++) {
            List<Runnable> dueEvents = List.copyOf(events);
            events.clear();
            dueEvents.forEach(Runnable::run);
        }
        return stepCount / 2;
    }

    @Override
    public Cancellable fetch(ChunkKey key, Urgency urgency, Consumer<FetchResult> callback) {
        fetchCount++;
        Comparator<SignedChunk> order = Comparator.comparingLong(SignedChunk::getVersion);
        return addRequest(
                callback,
                () -> refusedKeys.contains(key) || random.nextDouble() < failureProbability
                        ? FetchResult.RETRY_LATER
                        : Stream.concat(
                                        savedChunks.stream(),
                                        unsavedChunks.stream().filter(_ -> random.nextInt(4) == 0))
                                .filter(chunk -> chunk.matchesKey(key))
                                .max(givesOldestHint && SignedChunk.isHintKey(key) ? order.reversed() : order)
                                .<FetchResult>map(FetchResult.Found::new)
                                .orElse(FetchResult.NOT_FOUND));
    }

    @Override
    public Cancellable fetch(PendingKey key, RequestGroup group, Consumer<FetchResult> callback) {
        throw new AssertionError("unexpected fetch of a file");
    }

    @Override
    public Cancellable insert(Chunk chunk, Consumer<InsertResult> callback) {
        addEvent(() -> unsavedChunks.add((SignedChunk) chunk));
        return addRequest(callback, () -> {
            boolean isSaved = random.nextDouble() >= failureProbability;
            if (isSaved) {
                savedChunks.add((SignedChunk) chunk);
            }
            return isSaved ? InsertResult.SAVED : InsertResult.RETRY_LATER;
        });
    }

    @Override
    public Cancellable countReplicas(ChunkKey key, Consumer<OptionalInt> callback) {
        throw new UnsupportedOperationException("names count no replicas");
    }

    @Override
    public void close() {}

    private <T> Cancellable addRequest(Consumer<T> callback, Supplier<T> execution) {
        List<Consumer<T>> callbacks = new ArrayList<>(List.of(callback));
        addEvent(() -> {
            T result = execution.get();
            addEvent(() -> List.copyOf(callbacks).forEach(pending -> pending.accept(result)));
        });
        return callbacks::clear;
    }
}
