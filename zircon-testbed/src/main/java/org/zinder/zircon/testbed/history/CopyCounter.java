package org.zinder.zircon.testbed.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.zinder.zircon.testbed.cluster.ClusterNode;

/**
 * Counts copies by reading the nodes' slot files. It takes no lock, so it does not disturb a node. It cannot see an
 * fsync, and it counts a deleted chunk until its slot is reused.
 */
final class CopyCounter implements AutoCloseable {
    private static final int RECENT_SLOT_COUNT = 32;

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
    Set<Integer> findHolders(List<ClusterNode> nodes, Item chunk, int replicaCount) throws IOException {
        List<SlotFile> currentFiles = SlotFile.openAll(nodes);
        try {
            // In this order, a file that a concurrent wipe deletes is in at least one of the two lists.
            List<SlotFile> files = new ArrayList<>(currentFiles);
            for (SlotFile file : retainedFiles) {
                files.add(file.withCurrentSlotCount());
            }
            byte[] content = chunk.generateContent();
            Set<Integer> holders = searchSlots(files, RECENT_SLOT_COUNT, content);
            return holders.size() >= replicaCount ? holders : searchSlots(files, Long.MAX_VALUE, content);
        } finally {
            SlotFile.closeAll(currentFiles);
        }
    }

    /** Returns the number of copies of each key in the current stores of {@code nodes}. */
    static Map<String, Integer> countAllCopies(List<ClusterNode> nodes) throws IOException {
        Map<String, Integer> copyCounts = new HashMap<>();
        List<SlotFile> files = SlotFile.openAll(nodes);
        try {
            for (SlotFile file : files) {
                Set<String> keys = new HashSet<>();
                file.visitLastSlots(Long.MAX_VALUE, chunk -> keys.add(Item.computeDigest(chunk)));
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
            file.visitLastSlots(slotLimit, chunk -> {
                if (Arrays.equals(chunk, content)) {
                    holders.add(file.nodeIndex());
                }
            });
        }
        return holders;
    }
}
