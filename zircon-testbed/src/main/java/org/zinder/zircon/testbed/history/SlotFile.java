package org.zinder.zircon.testbed.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.zinder.zircon.testbed.cluster.ClusterNode;

/**
 * The first {@code slotCount} slots of a node's slot file, as docs/formats/chunk-store.md describes it. The open channel
 * keeps them readable after the file is deleted.
 */
record SlotFile(int nodeIndex, FileChannel channel, long slotCount) {
    static final int SLOT_HEADER_BYTES = 68;

    private static final int SLOT_BYTES = SLOT_HEADER_BYTES + Item.CHUNK_BYTES;

    static List<SlotFile> openAll(List<ClusterNode> nodes) throws IOException {
        List<SlotFile> files = new ArrayList<>();
        for (ClusterNode node : nodes) {
            try {
                files.add(new SlotFile(node.index(), FileChannel.open(getPath(node)), 0).withCurrentSlotCount());
            } catch (NoSuchFileException e) {
                // A new or wiped node has no slot file, and so no copy.
            }
        }
        return files;
    }

    static void closeAll(List<SlotFile> files) throws IOException {
        for (SlotFile file : files) {
            file.channel.close();
        }
    }

    static Path getPath(ClusterNode node) {
        return Path.of(node.dataDir(), "chunks", "chunks-v1.dat");
    }

    SlotFile withCurrentSlotCount() throws IOException {
        return new SlotFile(nodeIndex, channel, channel.size() / SLOT_BYTES);
    }

    /** Passes the chunks of the last {@code slotLimit} slots to {@code visitor}, in one reused array. */
    void visitLastSlots(long slotLimit, Consumer<byte[]> visitor) throws IOException {
        byte[] chunk = new byte[Item.CHUNK_BYTES];
        for (long slot = slotCount - 1; slot >= Math.max(0, slotCount - slotLimit); slot--) {
            if (channel.read(ByteBuffer.wrap(chunk), slot * SLOT_BYTES + SLOT_HEADER_BYTES) == Item.CHUNK_BYTES) {
                visitor.accept(chunk);
            }
        }
    }
}
