package org.zinder.zircon.node.store;

/**
 * The slots that a store on a full file system gives up for its proofs. It does so only once, since another program may take
 * whatever it frees.
 */
final class ProofReservation {
    private volatile long slotLimit = Long.MAX_VALUE;
    private long reservedSlotCount;

    long getSlotLimit() {
        return slotLimit;
    }

    /** Lowers the limit by the size of the proofs of {@code slotCount} slots, unless it is lowered already. */
    synchronized void reserveSlots(long slotCount) {
        if (slotLimit == Long.MAX_VALUE) {
            reservedSlotCount = Math.ceilDiv(slotCount * ProofFile.RECORD_SIZE_BYTES, SlotFile.RECORD_SIZE_BYTES);
            slotLimit = slotCount - reservedSlotCount;
        }
    }

    /** Lifts the limit if the file system has space for more slots than the store itself has freed. */
    synchronized void releaseIfDiskHasSpace(long growthSlotCount) {
        if (growthSlotCount > reservedSlotCount) {
            slotLimit = Long.MAX_VALUE;
        }
    }
}
