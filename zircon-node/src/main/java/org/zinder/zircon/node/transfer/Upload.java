package org.zinder.zircon.node.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.zinder.zircon.core.file.ChunkCipher;
import org.zinder.zircon.core.file.FileEncoder;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.Metadata;
import org.zinder.zircon.core.model.Chunk;

/** Encrypts a stream and inserts its chunks. The root is last, so a link that resolves names complete content. */
final class Upload {
    private record SavedPrefix(long sizeBytes, Checkpoint checkpoint) {}

    private final Checkpoint resumeCheckpoint;
    private Checkpoint encodedCheckpoint;
    private long encodedBytes;
    private volatile SavedPrefix savedPrefix;

    /** The chunks that {@code resumeCheckpoint} covers are encoded again for their keys, but not inserted. */
    Upload(Checkpoint resumeCheckpoint) {
        this.resumeCheckpoint = resumeCheckpoint;
        encodedCheckpoint = Checkpoint.createInitial(resumeCheckpoint.fileKey());
        savedPrefix = new SavedPrefix(0, resumeCheckpoint);
    }

    /** May be called from any thread. */
    UploadProgress getProgress() {
        SavedPrefix prefix = savedPrefix;
        return new UploadProgress(prefix.sizeBytes(), prefix.checkpoint().toToken());
    }

    FileLink publish(Metadata metadata, InputStream content, InsertWindow window) throws IOException {
        FileEncoder encoder = new FileEncoder(resumeCheckpoint.fileKey());
        byte[] block = content.readNBytes(ChunkCipher.BLOCK_BYTES);
        while (block.length == ChunkCipher.BLOCK_BYTES) {
            encodedBytes += block.length;
            insertChunks(encoder.append(block), window);
            block = content.readNBytes(ChunkCipher.BLOCK_BYTES);
        }
        encodedBytes += block.length;
        FileEncoder.Ending ending = encoder.finish(block, metadata);
        insertChunks(ending.chunks(), window);
        requireUnchanged(encodedCheckpoint.chunkCount() >= resumeCheckpoint.chunkCount());
        window.awaitAllSaved();
        window.insertChunk(ending.root(), () -> {});
        window.awaitAllSaved();
        return new FileLink(ending.root().getKey(), resumeCheckpoint.fileKey());
    }

    private void insertChunks(List<Chunk> chunks, InsertWindow window) throws IOException {
        for (Chunk chunk : chunks) {
            encodedCheckpoint = encodedCheckpoint.appendKey(chunk.getKey());
            if (encodedCheckpoint.chunkCount() > resumeCheckpoint.chunkCount()) {
                SavedPrefix prefix = new SavedPrefix(encodedBytes, encodedCheckpoint);
                window.insertChunk(chunk, () -> savedPrefix = prefix);
            } else {
                requireUnchanged(encodedCheckpoint.chunkCount() < resumeCheckpoint.chunkCount()
                        || encodedCheckpoint.equals(resumeCheckpoint));
                savedPrefix = new SavedPrefix(encodedBytes, resumeCheckpoint);
            }
        }
    }

    private static void requireUnchanged(boolean condition) throws TransferException {
        if (!condition) {
            throw new TransferException(
                    TransferException.Reason.CONTENT_CHANGED, "the content differs from the interrupted upload");
        }
    }
}
