package org.zinder.zircon.testbed.simulation;

import java.util.AbstractList;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.zinder.zircon.core.file.BlockPosition;
import org.zinder.zircon.core.file.FileLayout;
import org.zinder.zircon.core.file.Stripe;
import org.zinder.zircon.core.file.TreeDecoder;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.KeySlot;

/** A file without bytes. {@code keySource} maps a number that is unique within the file to the key of a chunk. */
public record SimulatedFile(FileLayout layout, LongFunction<ChunkKey> keySource) implements TreeDecoder {
    public static final FileLayout DOCUMENT = new FileLayout(7_000_000);
    public static final FileLayout VIDEO = new FileLayout(300_000_000);
    public static final int ROOT_MIRROR_COUNT = 2;
    public static final int DOCUMENT_CHUNK_COUNT = ROOT_MIRROR_COUNT + (int) DOCUMENT.getChunkCount(0);

    /** A document whose {@link #DOCUMENT_CHUNK_COUNT} chunks have {@code keys}, the root's mirrors first. */
    public static SimulatedFile createDocument(List<ChunkKey> keys) {
        return new SimulatedFile(
                DOCUMENT,
                number -> keys.get((int)
                        (number < ROOT_MIRROR_COUNT ? number : ROOT_MIRROR_COUNT + number % KeySlot.COUNT_PER_CHUNK)));
    }

    @Override
    public List<ChunkKey> listRootKeys() {
        return LongStream.range(0, ROOT_MIRROR_COUNT).mapToObj(keySource).toList();
    }

    /** The mask of a slot is its key: see {@link SimulatedChunk#readKey}. */
    @Override
    public List<ChunkKey> listMasks(BlockPosition position) {
        return listKeys(position);
    }

    @Override
    public List<ChunkKey> decodeKeys(BlockPosition position, Chunk chunk) {
        return listKeys(position);
    }

    @Override
    public List<Chunk> recoverChunks(
            Stripe stripe, SequencedMap<Integer, Chunk> chunks, SequencedMap<Integer, ChunkKey> missingKeys) {
        if (chunks.size() != stripe.dataCount()) {
            throw new IllegalArgumentException(
                    "chunks must have " + stripe.dataCount() + " elements, got " + chunks.size());
        }
        return missingKeys.values().stream().<Chunk>map(SimulatedChunk::new).toList();
    }

    /** The key of content block {@code blockIndex}. */
    public ChunkKey getBlockKey(long blockIndex) {
        FileLayout.KeyPosition position = layout.locateBlockKey(blockIndex);
        return listKeys(position.parent()).get(position.slotIndex());
    }

    private List<ChunkKey> listKeys(BlockPosition position) {
        long firstNumber = ((long) position.level() << 48) + position.index() * KeySlot.COUNT_PER_CHUNK;
        return new AbstractList<>() {
            @Override
            public ChunkKey get(int index) {
                return keySource.apply(firstNumber + index);
            }

            @Override
            public int size() {
                return KeySlot.COUNT_PER_CHUNK;
            }
        };
    }
}
