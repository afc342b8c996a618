package org.zinder.zircon.core.file;

import java.util.ArrayList;
import java.util.List;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

/**
 * Turns content of unknown size into chunks, and retains one stripe per level. The same key and content always give the
 * same chunks in the same order.
 */
public final class FileEncoder {
    private static final int KEYS_PER_INDEX_BLOCK = FileLayout.STRIPES_PER_INDEX_BLOCK * Stripe.MAX_CHUNK_COUNT;

    private final ChunkCipher cipher;
    private final List<Level> levels = new ArrayList<>();
    private final List<ChunkKey> leadingKeys = new ArrayList<>();
    private List<Chunk> output = new ArrayList<>();
    private long sizeBytes;

    /** The last chunks of the content, and the root, which must be inserted after all others are saved. */
    public record Ending(List<Chunk> chunks, Chunk root) {}

    public FileEncoder(FileKey fileKey) {
        cipher = new ChunkCipher(fileKey);
    }

    /** Appends exactly {@link ChunkCipher#BLOCK_BYTES} bytes and returns the chunks that they complete. */
    public List<Chunk> append(byte[] block) {
        if (block.length != ChunkCipher.BLOCK_BYTES) {
            throw new IllegalArgumentException(
                    "block must have " + ChunkCipher.BLOCK_BYTES + " bytes, got " + block.length);
        }
        sizeBytes += block.length;
        getLevel(0).addBlock(block);
        return takeOutput();
    }

    /** Appends {@code lastBlock}, which is shorter than a block and may be empty, and completes the tree. */
    public Ending finish(byte[] lastBlock, Metadata metadata) {
        FileLayout layout = new FileLayout(sizeBytes + lastBlock.length);
        byte[] rootBody = layout.isInline() ? lastBlock : Manifest.encodeKeys(finishLevels(lastBlock, layout));
        Chunk root = cipher.encrypt(Manifest.ROOT_LEVEL, 0, Manifest.encode(metadata, layout, rootBody));
        return new Ending(takeOutput(), root);
    }

    private List<ChunkKey> finishLevels(byte[] lastBlock, FileLayout layout) {
        if (lastBlock.length > 0) {
            getLevel(0).addBlock(lastBlock);
        }
        int topLevel = layout.getTopLevel();
        for (int level = 0; level < topLevel; level++) {
            getLevel(level).finishStripe();
            getLevel(level).flushKeys();
        }
        getLevel(topLevel).finishStripe();
        List<ChunkKey> rootKeys = new ArrayList<>(getLevel(topLevel).keys);
        rootKeys.addAll(leadingKeys.subList(0, layout.getLeadingStripeCount() * Stripe.MAX_CHUNK_COUNT));
        return rootKeys;
    }

    private List<Chunk> takeOutput() {
        List<Chunk> chunks = output;
        output = new ArrayList<>();
        return chunks;
    }

    private Level getLevel(int level) {
        if (level == levels.size()) {
            levels.add(new Level(level));
        }
        return levels.get(level);
    }

    private final class Level {
        private final int level;
        private final List<byte[]> dataShards = new ArrayList<>();
        private final List<ChunkKey> keys = new ArrayList<>();
        private long blockCount;

        Level(int level) {
            this.level = level;
        }

        void addBlock(byte[] block) {
            Chunk chunk = cipher.encrypt(level, blockCount++, block);
            dataShards.add(chunk.getBytes());
            emitChunk(chunk);
            if (dataShards.size() == Stripe.MAX_DATA_COUNT) {
                finishStripe();
            }
        }

        void finishStripe() {
            if (dataShards.size() == 1) {
                addBlock(new byte[0]);
            }
            for (int index = 0; index < Stripe.getParityCount(dataShards.size()); index++) {
                emitChunk(Chunk.of(ReedSolomon.computeParity(dataShards, index)));
            }
            dataShards.clear();
            if (keys.size() == KEYS_PER_INDEX_BLOCK) {
                flushKeys();
            }
        }

        void flushKeys() {
            if (!keys.isEmpty()) {
                getLevel(level + 1).addBlock(Manifest.encodeKeys(keys));
                keys.clear();
            }
        }

        private void emitChunk(Chunk chunk) {
            output.add(chunk);
            keys.add(chunk.getKey());
            if (level == 0 && leadingKeys.size() < FileLayout.ROOT_KEY_CAPACITY) {
                leadingKeys.add(chunk.getKey());
            }
        }
    }
}
