package org.zinder.zircon.testbed.simulation;

import java.util.List;
import java.util.function.Supplier;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.transfer.FileReader;
import org.zinder.zircon.core.transfer.RangeReader;
import org.zinder.zircon.core.transfer.ReadResult;

/** Reads one file with the production {@link FileReader}, as fast as it arrives. It runs on the reader's thread. */
public final class SimulatedDownload {
    private final ChunkSession session;
    private final SimulatedFile file;
    private final FileReader reader;

    /** Receives the progress of a range. */
    public interface Listener {
        /** The first {@code blockCount} blocks of the range have been delivered. */
        default void onProgress(long blockCount) {}

        void onFinished(boolean succeeded);
    }

    /** {@code session} belongs to {@code node}. */
    public SimulatedDownload(SimulatedNode node, ChunkSession session, SimulatedFile file) {
        this.session = session;
        this.file = file;
        this.reader = new FileReader(session, file, node.getReadAheadBudget());
    }

    /** {@code continuation} also runs after a failure, which a later read then reports or overcomes. */
    public void readRoot(Runnable continuation) {
        reader.readRoot(_ -> continuation.run());
    }

    public void readAll(Listener listener) {
        readRange(0, file.layout().getBlockCount(0), listener);
    }

    /** Closes the session at the end. */
    public void readRange(long fromIndex, long toIndex, Listener listener) {
        readBlocks(reader.openRange(file.layout(), fromIndex, toIndex), fromIndex, 0, listener);
    }

    private void readBlocks(RangeReader range, long fromIndex, long deliveredCount, Listener listener) {
        range.read(result -> {
            if (result instanceof ReadResult.Success<List<Supplier<Chunk>>>(List<Supplier<Chunk>> blocks)) {
                verifyBlocks(fromIndex + deliveredCount, blocks);
                listener.onProgress(deliveredCount + blocks.size());
                if (range.hasRemaining()) {
                    readBlocks(range, fromIndex, deliveredCount + blocks.size(), listener);
                    return;
                }
            }
            range.cancel();
            session.close();
            listener.onFinished(result instanceof ReadResult.Success);
        });
    }

    private void verifyBlocks(long firstIndex, List<Supplier<Chunk>> blocks) {
        for (int offset = 0; offset < blocks.size(); offset++) {
            if (!blocks.get(offset).get().getKey().equals(file.getBlockKey(firstIndex + offset))) {
                throw new IllegalStateException("the reader delivered another chunk as block " + (firstIndex + offset));
            }
        }
    }
}
