package org.zinder.zircon.node.store;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.ChunkKey;

/** Visits the keys of an arc clockwise, in pages, so that no read transaction or pool thread is held for long. */
final class KeyScan {
    static final int PAGE_KEY_COUNT = 1024;

    private final Arc arc;
    private final Consumer<ChunkKey> visitor;
    private long remainingCount;
    private boolean wrapsAround;

    /** Exclusive. A location alone is a prefix of its keys, so it sorts before all of them. */
    private byte[] lowerBound;

    KeyScan(Arc arc, long maxCount, Consumer<ChunkKey> visitor) {
        this.arc = arc;
        this.visitor = visitor;
        this.remainingCount = maxCount;
        this.wrapsAround = Long.compareUnsigned(arc.getEnd(), arc.start()) < 0;
        this.lowerBound = ByteBuffer.allocate(Long.BYTES).putLong(arc.start()).array();
    }

    /** Returns whether the scan is finished. */
    boolean visitPage(ChunkIndex index) throws SQLException {
        int pageSize = Math.clamp(remainingCount, 0, PAGE_KEY_COUNT);
        ChunkKey last = new ChunkKey(wrapsAround ? -1 : arc.getEnd(), -1, -1, -1);
        List<ChunkKey> keys = index.listKeys(lowerBound, last, pageSize);
        if (!keys.isEmpty()) {
            if (Arrays.compareUnsigned(keys.getFirst().toBytes(), lowerBound) <= 0) {
                throw SqlConnection.createCorruptionError("the index returned a key below the requested range");
            }
            lowerBound = keys.getLast().toBytes();
        }
        keys.forEach(visitor);
        remainingCount -= keys.size();
        if (keys.size() >= pageSize) {
            return remainingCount <= 0;
        }
        if (!wrapsAround) {
            return true;
        }
        wrapsAround = false;
        lowerBound = new byte[Long.BYTES];
        return false;
    }
}
