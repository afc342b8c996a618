package org.zinder.zircon.testbed.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.zinder.zircon.testbed.cluster.ClusterNode;

/**
 * Counts copies by reading the nodes' slot files, as docs/formats/chunk-store.md describes them. It takes no lock, so
 * it does not disturb a node. It cannot see an fsync, and it counts a deleted chunk until its slot is reused.
 */
final class CopyCounter {
    private static final int SLOT_HEADER_BYTES = 68;
    private static final int SLOT_BYTES = SLOT_HEADER_BYTES + Item.CHUNK_BYTES;
    private static final int RECENT_SLOT_COUNT = 32;

    private CopyCounter() {}

    /**
     * Counts the stores that hold {@code chunk} now. The file sizes are taken first, so a copy that is appended during
     * the search does not count. Older slots are searched only if the recent ones have under {@code replicaCount}.
     */
    static int countCopies(List<ClusterNode> nodes, Item chunk, int replicaCount) throws IOException {
        long[] slotCounts = nodes.stream().mapToLong(CopyCounter::countSlots).toArray();
        byte[] content = chunk.generateContent();
        int copyCount = countCopies(nodes, slotCounts, RECENT_SLOT_COUNT, content);
        return copyCount >= replicaCount ? copyCount : countCopies(nodes, slotCounts, Long.MAX_VALUE, content);
    }

    /** Returns the number of copies of each key in the stores of {@code nodes}. */
    static Map<String, Integer> countAllCopies(List<ClusterNode> nodes) throws IOException {
        Map<String, Integer> copyCounts = new HashMap<>();
        for (ClusterNode node : nodes) {
            Set<String> keys = new HashSet<>();
            visitSlots(node, 0, countSlots(node), chunk -> keys.add(Item.computeDigest(chunk)));
            keys.forEach(key -> copyCounts.merge(key, 1, Integer::sum));
        }
        return copyCounts;
    }

    private static int countCopies(List<ClusterNode> nodes, long[] slotCounts, long slotLimit, byte[] content)
            throws IOException {
        Set<Integer> holders = new HashSet<>();
        for (int i = 0; i < slotCounts.length; i++) {
            ClusterNode node = nodes.get(i);
            visitSlots(node, Math.max(0, slotCounts[i] - slotLimit), slotCounts[i], chunk -> {
                if (Arrays.equals(chunk, content)) {
                    holders.add(node.index());
                }
            });
        }
        return holders.size();
    }

    private static void visitSlots(ClusterNode node, long firstSlot, long endSlot, Consumer<byte[]> visitor)
            throws IOException {
        byte[] chunk = new byte[Item.CHUNK_BYTES];
        try (FileChannel file = FileChannel.open(getSlotFile(node))) {
            for (long slot = endSlot - 1; slot >= firstSlot; slot--) {
                if (file.read(ByteBuffer.wrap(chunk), slot * SLOT_BYTES + SLOT_HEADER_BYTES) == Item.CHUNK_BYTES) {
                    visitor.accept(chunk);
                }
            }
        } catch (NoSuchFileException e) {
            // A new or wiped node has no slot file, and so no copy.
        }
    }

    private static long countSlots(ClusterNode node) {
        return getSlotFile(node).toFile().length() / SLOT_BYTES;
    }

    private static Path getSlotFile(ClusterNode node) {
        return Path.of(node.dataDir(), "chunks", "chunks-v1.dat");
    }
}
