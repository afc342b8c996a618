package org.zinder.zircon.testbed.simulation;

import java.util.random.RandomGenerator;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

/** A chunk without bytes. As with a real chunk, it is the right one exactly if its key is the requested key. */
public record SimulatedChunk(ChunkKey key) implements Chunk {
    public static SimulatedChunk createRandom(RandomGenerator random) {
        return new SimulatedChunk(
                new ChunkKey(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong()));
    }

    @Override
    public ChunkKey getKey() {
        return key;
    }

    @Override
    public byte[] getBytes() {
        throw new UnsupportedOperationException("a simulated chunk has no bytes");
    }
}
