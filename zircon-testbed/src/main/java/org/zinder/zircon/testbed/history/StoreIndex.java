package org.zinder.zircon.testbed.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.zinder.zircon.node.client.LocalFiles;
import org.zinder.zircon.testbed.cluster.ClusterNode;

/** Reads a snapshot of a node's SQLite index, since the running node locks the original. */
final class StoreIndex {
    static final String FILE_NAME = "index-v1.sqlite";

    private StoreIndex() {}

    /** The slots whose chunks {@code node} has deleted. Their bytes stay in the slot file. */
    static Set<Long> readFreeSlots(ClusterNode node) throws IOException {
        Map<String, String> snapshot = readFiles(node);
        // Two equal reads enclose no commit or checkpoint.
        for (var next = readFiles(node); !next.equals(snapshot); next = readFiles(node)) {
            snapshot = next;
        }
        if (snapshot.isEmpty()) {
            return Set.of();
        }
        Path directory = Files.createTempDirectory("zircon-index");
        try {
            for (var file : snapshot.entrySet()) {
                Files.writeString(directory.resolve(file.getKey()), file.getValue(), ISO_8859_1);
            }
            return queryFreeSlots(directory.resolve(FILE_NAME));
        } catch (SQLException e) {
            throw new IOException("cannot read the index of " + node, e);
        } finally {
            LocalFiles.deleteRecursively(directory);
        }
    }

    private static Set<Long> queryFreeSlots(Path indexFile) throws SQLException {
        Set<Long> slots = new HashSet<>();
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + indexFile);
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT slot FROM free_slots")) {
            while (rows.next()) {
                slots.add(rows.getLong(1));
            }
        }
        return slots;
    }

    private static Map<String, String> readFiles(ClusterNode node) throws IOException {
        Map<String, String> contents = new HashMap<>();
        for (String name : List.of(FILE_NAME, FILE_NAME + "-wal")) {
            Path file = SlotFile.getPath(node).resolveSibling(name);
            if (Files.exists(file)) {
                contents.put(name, Files.readString(file, ISO_8859_1));
            }
        }
        return contents;
    }
}
