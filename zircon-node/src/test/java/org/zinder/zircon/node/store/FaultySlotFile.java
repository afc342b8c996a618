package org.zinder.zircon.node.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.LongPredicate;
import org.zinder.zircon.core.model.StampedChunk;

/** A real slot file whose reads, writes, fsyncs and free space a test controls. */
final class FaultySlotFile extends SlotFile {
    interface Hook {
        void run() throws IOException;
    }

    LongPredicate isSlotUnreadable = _ -> false;
    Hook afterWrite = () -> {};
    Hook beforeSync = () -> {};
    long usableBytes = 1L << 40;
    int unsyncedWriteCount;
    int syncCount;

    FaultySlotFile(Path directory) throws IOException {
        super(directory);
    }

    @Override
    int readBytes(ByteBuffer buffer, long position) throws IOException {
        if (isSlotUnreadable.test(position / RECORD_SIZE_BYTES)) {
            throw new IOException("Input/output error");
        }
        return super.readBytes(buffer, position);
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
