package org.zinder.zircon.node.store;

import java.io.IOException;
import java.nio.file.Path;
import org.zinder.zircon.core.model.StampedChunk;

/** A real slot file whose writes, fsyncs and free space a test controls. */
final class FaultySlotFile extends SlotFile {
    interface Hook {
        void run() throws IOException;
    }

    Hook afterWrite = () -> {};
    Hook beforeSync = () -> {};
    long usableBytes = 1L << 40;
    int unsyncedWriteCount;
    int syncCount;

    FaultySlotFile(Path directory) throws IOException {
        super(directory);
    }

    @Override
    void write(long slot, StampedChunk stampedChunk) throws IOException {
        super.write(slot, stampedChunk);
        unsyncedWriteCount++;
        afterWrite.run();
    }

    @Override
    void sync() throws IOException {
        beforeSync.run();
        super.sync();
        unsyncedWriteCount = 0;
        syncCount++;
    }

    @Override
    long getUsableBytes() {
        return usableBytes;
    }
}
