package org.zinder.zircon.node.store;

/** The number of slots that the index describes, and how many of them are free or quarantined. */
record Occupancy(long slotCount, long freeSlotCount, long quarantinedSlotCount) {
    static final Occupancy EMPTY = new Occupancy(0, 0, 0);

    long getChunkCount() {
        return slotCount - freeSlotCount - quarantinedSlotCount;
    }
}
