package org.zinder.zircon.node.crypto;

import java.util.BitSet;

/** Remembers which of the last {@link #SIZE} counters arrived. An older counter is treated as a replay. */
final class ReplayWindow {
    /** A frame may be overtaken by this many others, which is 256 MiB of chunks, at a cost of 1 KiB for each tunnel. */
    static final int SIZE = 8192;

    private final BitSet received = new BitSet(SIZE);
    private long highestCounter = -1;

    boolean isFresh(long counter) {
        return counter > highestCounter
                || (counter >= 0 && highestCounter - counter < SIZE && !received.get(getIndex(counter)));
    }

    /** {@code counter} must be fresh. */
    void record(long counter) {
        if (counter - SIZE > highestCounter) {
            received.clear();
        } else {
            for (long skipped = counter - 1; skipped > highestCounter; skipped--) {
                received.clear(getIndex(skipped));
            }
        }
        highestCounter = Math.max(highestCounter, counter);
        received.set(getIndex(counter));
    }

    private static int getIndex(long counter) {
        return Math.floorMod(counter, SIZE);
    }
}
