package org.zinder.zircon.testbed.history;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.zinder.zircon.testbed.cluster.ClusterNode;

class CopyCounterTest {
    private static final Item CHUNK = Item.createChunk(1);

    @AutoClose
    private final CopyCounter counter = new CopyCounter();

    private final ClusterNode keptNode;
    private final ClusterNode wipedNode;
    private final List<ClusterNode> nodes;

    CopyCounterTest(@TempDir Path directory) {
        keptNode = createNode(0, directory);
        wipedNode = createNode(1, directory);
        nodes = List.of(keptNode, wipedNode);
    }

    @Test
    void copyStoredJustBeforeWipeCountsAtAcknowledgementButNotAtEnd() throws IOException {
        appendSlot(keptNode, CHUNK);
        appendSlot(wipedNode, Item.createChunk(2));
        counter.retainStores(List.of(wipedNode));
        assertThat(counter.findHolders(nodes, CHUNK.generateContent(), 2)).hasSize(1);

        appendSlot(wipedNode, CHUNK);
        Files.delete(SlotFile.getPath(wipedNode));

        assertThat(counter.findHolders(nodes, CHUNK.generateContent(), 2)).hasSize(2);
        assertThat(CopyCounter.countAllCopies(nodes)).containsEntry(CHUNK.id(), 1);
    }

    @Test
    void nodeCountsOnceForItsOldAndNewStore() throws IOException {
        appendSlot(wipedNode, CHUNK);
        counter.retainStores(List.of(wipedNode));
        Files.delete(SlotFile.getPath(wipedNode));
        appendSlot(wipedNode, CHUNK);

        assertThat(counter.findHolders(nodes, CHUNK.generateContent(), 2)).hasSize(1);
    }

    @Test
    void deletedCopyDoesNotCountThoughItsBytesRemain() throws IOException, SQLException {
        appendSlot(keptNode, CHUNK);
        Path indexFile = SlotFile.getPath(keptNode).resolveSibling(StoreIndex.FILE_NAME);
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + indexFile + "?journal_mode=WAL");
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE free_slots (slot INTEGER PRIMARY KEY)");
            assertThat(CopyCounter.countAllCopies(nodes)).containsEntry(CHUNK.id(), 1);

            statement.execute("INSERT INTO free_slots VALUES (0)");
            assertThat(CopyCounter.countAllCopies(nodes)).isEmpty();
        }
    }

    @Test
    void corruptedCopyDoesNotCount() throws IOException {
        appendSlot(keptNode, Item.createChunk(2));
        appendSlot(keptNode, CHUNK);

        assertThat(SlotFile.corruptCopies(keptNode, CHUNK.generateContent())).isOne();

        assertThat(CopyCounter.countAllCopies(nodes))
                .containsKey(Item.createChunk(2).id())
                .doesNotContainKey(CHUNK.id());
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void concurrentSearchesHoldABoundedNumberOfDescriptors() throws Exception {
        appendSlot(keptNode, Item.createChunk(2));
        try (RandomAccessFile file =
                new RandomAccessFile(SlotFile.getPath(keptNode).toFile(), "rw")) {
            file.setLength(50_000_000);
        }
        List<ClusterNode> manyNodes = Collections.nCopies(50, keptNode);
        File descriptors = new File("/proc/self/fd");
        int initialCount = descriptors.list().length;

        Callable<Integer> search = () -> {
            assertThat(counter.findHolders(manyNodes, CHUNK.generateContent(), 1))
                    .isEmpty();
            return descriptors.list().length - initialCount;
        };

        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            assertThat(executor.invokeAll(Collections.nCopies(100, search)))
                    .extracting(Future::resultNow)
                    .allMatch(addedCount -> addedCount < 1000);
        }
    }

    private static ClusterNode createNode(int index, Path directory) {
        String dataDirectory = directory.resolve(Integer.toString(index)).toString();
        return new ClusterNode(index, 0, dataDirectory, "", "", "", "", "", 0, false, false);
    }

    private static void appendSlot(ClusterNode node, Item chunk) throws IOException {
        Path file = SlotFile.getPath(node);
        Files.createDirectories(file.getParent());
        Files.write(file, new byte[SlotFile.SLOT_HEADER_BYTES], CREATE, APPEND);
        Files.write(file, chunk.generateContent(), APPEND);
    }
}
