package org.zinder.zircon.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqlConnectionTest {
    /** SQLite ignores an unknown pragma without an error, so only reading a setting back proves that it is in effect. */
    @Test
    void durabilitySettingsAreInEffect(@TempDir Path directory) throws Exception {
        ChunkIndex.openWriter(directory).close();

        try (SqlConnection connection = new SqlConnection(directory.resolve(StoreLayout.INDEX_FILE_NAME))) {
            assertThat(connection.queryLong("PRAGMA synchronous")).as("FULL").hasValue(2);
            assertThat(connection.queryLong("PRAGMA fullfsync")).hasValue(1);
            String journalMode = connection.query("PRAGMA journal_mode", rows -> rows.next() ? rows.getString(1) : "");
            assertThat(journalMode).isEqualTo("wal");
        }
    }
}
