package org.zinder.zircon.core.request;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.KeyPath;

/** The key of a chunk, which the reader may learn only after she has requested the chunk by a {@link KeyPath}. */
public final class PendingKey {
    private final List<KeyPath> paths;
    private final List<Consumer<ChunkKey>> listeners = new ArrayList<>(1);
    private @Nullable ChunkKey key;

    /** Any one of {@code paths} leads to the chunk. Without one, its request waits for the key. */
    public PendingKey(List<KeyPath> paths) {
        this.paths = paths;
    }

    public static PendingKey of(ChunkKey key) {
        PendingKey known = new PendingKey(List.of());
        known.resolve(key);
        return known;
    }

    public @Nullable ChunkKey findKey() {
        return key;
    }

    public List<KeyPath> listPaths() {
        return key == null ? paths : List.of(KeyPath.of(key));
    }

    public void resolve(ChunkKey verifiedKey) {
        key = verifiedKey;
        listeners.forEach(listener -> listener.accept(verifiedKey));
        listeners.clear();
    }

    /** Calls {@code listener} once, possibly inside this call. */
    public void whenResolved(Consumer<ChunkKey> listener) {
        if (key == null) {
            listeners.add(listener);
        } else {
            listener.accept(key);
        }
    }
}
