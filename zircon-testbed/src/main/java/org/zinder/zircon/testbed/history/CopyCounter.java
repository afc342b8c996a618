package org.zinder.zircon.testbed.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.zinder.zircon.testbed.cluster.ClusterNode;

/**
 * Counts copies by reading the nodes' slot files. It takes no lock, so it does not disturb a node. It cannot see an
 * fsync.
 */
final class CopyCounter implements AutoCloseable {
    private static final int RECENT_SLOT_COUNT = 32;

    /** Each holds one descriptor per node. */
    private static final int MAX_CONCURRENT_SEARCH_COUNT = 8;

    private final Semaphore searchPermits = new Semaphore(MAX_CONCURRENT_SEARCH_COUNT, true);

    private final List<SlotFile> retainedFiles = new CopyOnWriteArrayList<>();

    /**
     * Keeps the stores of {@code nodes} readable for {@link #findHolders} after a wipe. A replica can confirm a copy
     * before its wipe, and the acknowledgement can arrive after it.
     */
    void retainStores(List<ClusterNode> nodes) throws IOException {
        retainedFiles.addAll(SlotFile.openAll(nodes));
    }

    /**
     * Finds the nodes that hold {@code chunk} now, or held it when they were wiped. The file sizes are taken first, so a
     * copy that is appended during the search does not count. Older slots are searched only if the recent ones have
     * under {@code replicaCount}.
     */
    Set<Integer> findHolders(List<ClusterNode> nodes, byte[] chunk, int replicaCount) throws IOException {
        List<SlotFile.Snapshot> snapshots = SlotFile.takeSnapshots(nodes);
        List<SlotFile> currentFiles = new ArrayList<>();
        searchPermits.acquireUninterruptibly();
        try {
            for (SlotFile.Snapshot snapshot : snapshots) {
                snapshot.openFile().ifPresent(currentFiles::add);
            }
            // In this order, a file that a concurrent wipe deletes is in at least one of the two lists.
            List<SlotFile> files = new ArrayList<>(currentFiles);
            for (SlotFile file : retainedFiles) {
                files.add(file.withCurrentSlotCount());
            }
            Set<Integer> holders = searchSlots(files, RECENT_SLOT_COUNT, chunk);
            return holders.size() >= replicaCount ? holders : searchSlots(files, Long.MAX_VALUE, chunk);
        } finally {
            try {
                SlotFile.closeAll(currentFiles);
            } finally {
                searchPermits.release();
            }
        }
    }

    /** Returns the number of copies of each key in the current stores of {@code nodes}, without deleted ones. */
    static Map<String, Integer> countAllCopies(List<ClusterNode> nodes) throws IOException {
        Map<String, Integer> copyCounts = new HashMap<>();
        Map<Integer, ClusterNode> nodesByIndex =
                nodes.stream().collect(Collectors.toMap(ClusterNode::index, node -> node));
        List<SlotFile> files = SlotFile.openAll(nodes);
        try {
            for (SlotFile file : files) {
                Set<String> keys = new HashSet<>();
                Set<Long> freeSlots =
                        StoreIndex.readFreeSlots(Objects.requireNonNull(nodesByIndex.get(file.nodeIndex())));
                for (long slot = 0; slot < file.slotCount(); slot++) {
                    if (!freeSlots.contains(slot)) {
                        keys.add(Item.computeDigest(file.readChunk(slot, Item.CHUNK_BYTES)));
                    }
                }
                keys.forEach(key -> copyCounts.merge(key, 1, Integer::sum));
            }
        } finally {
            SlotFile.closeAll(files);
        }
        return copyCounts;
    }

    @Override
    public void close() throws IOException {
        SlotFile.closeAll(retainedFiles);
    }

    private static Set<Integer> searchSlots(List<SlotFile> files, long slotLimit, byte[] content) throws IOException {
        Set<Integer> holders = new HashSet<>();
        for (SlotFile file : files) {
            if (!file.findSlots(slotLimit, content).isEmpty()) {
                holders.add(file.nodeIndex());
            }
        }
        return holders;
    }
}
