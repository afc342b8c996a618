package org.zinder.zircon.core.storage;

/**
 * A snapshot of the storage protocols.
 *
 * @param synced whether the node has reconciled with its ring neighbors and may deny keys
 * @param full whether the node narrowed its range for lack of space
 * @param neighborhoodFull whether keys near this node lack the space for inserts and for replacing lost copies
 */
public record StorageStatus(
        boolean synced,
        boolean full,
        boolean neighborhoodFull,
        long chunkCount,
        long usedBytes,
        long capacityBytes,
        long repairBacklogCount) {}
