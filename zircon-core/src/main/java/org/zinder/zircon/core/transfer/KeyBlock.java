package org.zinder.zircon.core.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.file.BlockPosition;
import org.zinder.zircon.core.file.MalformedContentException;
import org.zinder.zircon.core.file.TreeDecoder;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.KeyPath;
import org.zinder.zircon.core.model.KeySlot;
import org.zinder.zircon.core.request.PendingKey;

/** The root or an index block, while it is fetched and afterwards. */
final class KeyBlock {
    final BlockPosition position;

    private final TreeDecoder decoder;
    private final List<KeyPath> paths;
    private final List<Consumer<ReadResult<Chunk>>> listeners = new ArrayList<>();
    private @Nullable List<ChunkKey> masks;
    private List<ChunkKey> keys = List.of();
    private @Nullable ReadResult<Chunk> result;

    /** {@code paths} lead to this block. */
    KeyBlock(TreeDecoder decoder, BlockPosition position, List<KeyPath> paths) {
        this.decoder = decoder;
        this.position = position;
        this.paths = paths;
    }

    boolean hasFailed() {
        return result instanceof ReadResult.Failure;
    }

    void whenLoaded(Consumer<ReadResult<Chunk>> listener) {
        if (result == null) {
            listeners.add(listener);
        } else {
            listener.accept(result);
        }
    }

    PendingKey getKey(int slotIndex) {
        PendingKey key = new PendingKey(result == null ? listPaths(slotIndex) : List.of());
        whenLoaded(loaded -> {
            if (loaded instanceof ReadResult.Success) {
                key.resolve(keys.get(slotIndex));
            }
        });
        return key;
    }

    void complete(Supplier<Chunk> source) {
        if (result != null) {
            return;
        }
        Chunk chunk;
        try {
            chunk = source.get();
            keys = decoder.decodeKeys(position, chunk);
        } catch (MalformedContentException e) {
            fail(new ReadFailure.Malformed(e));
            return;
        }
        finish(new ReadResult.Success<>(chunk));
    }

    void fail(ReadFailure cause) {
        if (result == null) {
            finish(new ReadResult.Failure<>(cause));
        }
    }

    private List<KeyPath> listPaths(int slotIndex) {
        if (masks == null) {
            masks = decoder.listMasks(position);
        }
        if (masks.isEmpty()) {
            return List.of();
        }
        KeySlot slot = new KeySlot(slotIndex, masks.get(slotIndex));
        return paths.stream().map(path -> path.append(slot)).toList();
    }

    private void finish(ReadResult<Chunk> outcome) {
        result = outcome;
        masks = null;
        listeners.forEach(listener -> listener.accept(outcome));
        listeners.clear();
    }
}
