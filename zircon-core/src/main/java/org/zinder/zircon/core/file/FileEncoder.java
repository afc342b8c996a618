package org.zinder.zircon.core.file;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

/**
 * Turns content of unknown size into chunks, and retains only the parity of one stripe per level. The same key and
 * content always give the same chunks in the same order.
 */
public final class FileEncoder {
    private static final FileFormat FORMAT = FileFormat.VERSION_2;

    private final FileKey fileKey;
    private final ChunkCipher cipher;
    private final List<Level> levels = new ArrayList<>();
    private final List<ChunkKey> leadingKeys = new ArrayList<>();
    private List<Chunk> output = new ArrayList<>();
    private long sizeBytes;

    /** The last chunks, which end with the root's mirrors, and the link, which is valid once all chunks are saved. */
    public record Ending(List<Chunk> chunks, FileLink link) {}

    /** The link has the {@link FileKey#truncate truncated} form of {@code fileKey}. */
    public FileEncoder(FileKey fileKey) {
        this.fileKey = fileKey.truncate();
        this.cipher = new ChunkCipher(this.fileKey);
    }

    /** Appends exactly {@link ChunkCipher#BLOCK_BYTES} bytes and returns the chunks that they complete. */
    public List<Chunk> append(byte[] block) {
        if (block.length != ChunkCipher.BLOCK_BYTES) {
            throw new IllegalArgumentException(
                    "block must have " + ChunkCipher.BLOCK_BYTES + " bytes, got " + block.length);
        }
        sizeBytes += block.length;
        getLevel(0).addContent(block);
        return takeOutput();
    }

    /** Appends {@code lastBlock}, which is shorter than a block and may be empty, and completes the tree. */
    public Ending finish(byte[] lastBlock, Metadata metadata) {
        FileLayout layout = new FileLayout(sizeBytes + lastBlock.length);
        byte[] body;
        if (layout.isInline()) {
            byte[] plaintext = Manifest.encode(metadata, layout, lastBlock);
            body = cipher.seal(
                    BlockPosition.ROOT, Arrays.copyOf(plaintext, RootMirrors.BODY_BYTES - ChunkCipher.OVERHEAD_BYTES));
        } else {
            byte[] header = Manifest.encode(metadata, layout, new byte[0]);
            body = KeyTable.encode(
                    cipher, BlockPosition.ROOT, finishLevels(lastBlock, layout), header, RootMirrors.BODY_BYTES);
        }
        output.addAll(RootMirrors.createChunks(cipher, body));
        FileLink.Summary summary = new FileLink.Summary(metadata.kind(), layout.sizeBytes());
        return new Ending(takeOutput(), new FileLink(RootMirrors.computeChainingValue(body), fileKey, summary));
    }

    private List<ChunkKey> finishLevels(byte[] lastBlock, FileLayout layout) {
        if (lastBlock.length > 0) {
            getLevel(0).addContent(lastBlock);
        }
        int topLevel = layout.getTopLevel();
        for (int level = 0; level < topLevel; level++) {
            getLevel(level).finishStripe();
            getLevel(level).flushKeys();
        }
        getLevel(topLevel).finishStripe();
        List<ChunkKey> rootKeys = new ArrayList<>(getLevel(topLevel).keys);
        rootKeys.addAll(leadingKeys.subList(0, layout.getLeadingKeyCount()));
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
        /** The keys that no index block holds yet. */
        private final List<ChunkKey> keys = new ArrayList<>();

        private @Nullable ReedSolomon parity;
        private long blockCount;

        Level(int level) {
            this.level = level;
        }

        void addContent(byte[] block) {
            addDataChunk(cipher.encrypt(level, blockCount, block));
        }

        void finishStripe() {
            if (parity instanceof ReedSolomon finished) {
                parity = null;
                long lastIndex = blockCount - 1;
                Stripe stripe = FORMAT.getStripe(
                        level, lastIndex / FORMAT.maxDataCount, (int) (lastIndex % FORMAT.maxDataCount) + 1);
                for (int index = 0; index < stripe.parityCount(); index++) {
                    emitChunk(finished.getResult(index));
                }
            }
        }

        void flushKeys() {
            Level parent = getLevel(level + 1);
            BlockPosition position = new BlockPosition(parent.level, parent.blockCount);
            parent.addDataChunk(Chunk.of(KeyTable.encode(cipher, position, keys, new byte[0], Chunk.SIZE_BYTES)));
            keys.clear();
        }

        private void addDataChunk(Chunk chunk) {
            if (parity == null) {
                parity = ReedSolomon.createEncoder(
                        FORMAT.getStripe(level, blockCount / FORMAT.maxDataCount, FORMAT.maxDataCount));
            }
            parity.addShard((int) (blockCount++ % FORMAT.maxDataCount), chunk);
            emitChunk(chunk);
            if (blockCount % FORMAT.maxDataCount == 0) {
                finishStripe();
            }
        }

        /** A full list of keys waits for one more, because the root may yet hold it. */
        private void emitChunk(Chunk chunk) {
            output.add(chunk);
            if (keys.size() == FORMAT.keysPerIndexBlock) {
                flushKeys();
            }
            keys.add(chunk.getKey());
            if (level == 0 && leadingKeys.size() < FileLayout.ROOT_KEY_CAPACITY) {
                leadingKeys.add(chunk.getKey());
            }
        }
    }
}
