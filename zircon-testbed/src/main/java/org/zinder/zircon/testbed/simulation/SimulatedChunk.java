package org.zinder.zircon.testbed.simulation;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.KeyPath;
import org.zinder.zircon.core.model.KeySlot;
import org.zinder.zircon.core.model.Padding;

/** A chunk without bytes. As with a real chunk, it is the right one exactly if its key is the requested key. */
public record SimulatedChunk(ChunkKey key) implements Chunk {
    public static SimulatedChunk createRandom(RandomGenerator random) {
        return new SimulatedChunk(
                new ChunkKey(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong()));
    }

    /** The keys of all simulated chunks on {@code path}, in order. */
    public static List<ChunkKey> listKeys(KeyPath path) {
        return Stream.concat(Stream.of(path.baseKey()), path.slots().stream().map(KeySlot::mask))
                .toList();
    }

    /** The distinct keys of the simulated chunks that {@code message} makes an exit fetch. */
    public static List<ChunkKey> listFetchedKeys(@Nullable TunnelMessage message) {
        return switch (message) {
            case TunnelMessage.Submit(var _, Operation.Fetch(ChunkKey key), var _) -> List.of(key);
            case TunnelMessage.FetchBatch batch ->
                batch.paths().stream()
                        .flatMap(path -> listKeys(path).stream())
                        .filter(key -> !key.equals(Padding.KEY))
                        .distinct()
                        .toList();
            case null, default -> List.of();
        };
    }

    @Override
    public ChunkKey getKey() {
        return key;
    }

    /** Every slot is zero, so a simulated file uses a chunk's key as the mask of its slot. */
    @Override
    public ChunkKey readKey(KeySlot slot) {
        return slot.mask();
    }

    @Override
    public byte[] getBytes() {
        throw new UnsupportedOperationException("a simulated chunk has no bytes");
    }
}
