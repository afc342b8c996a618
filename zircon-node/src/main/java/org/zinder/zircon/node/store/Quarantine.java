package org.zinder.zircon.node.store;

import java.sql.SQLException;
import java.util.OptionalLong;
import org.zinder.zircon.core.model.ChunkKey;

/**
 * The index's table of slots whose latest read failed. Such a slot does not count as a replica, since the error may be
 * permanent, and is not overwritten, since it may be transient ({@code durable}).
 */
final class Quarantine {
    static final String COLUMNS = "(slot INTEGER PRIMARY KEY, key BLOB UNIQUE, is_replaced INTEGER NOT NULL DEFAULT 0)";

    private final SqlConnection connection;

    Quarantine(SqlConnection connection) {
        this.connection = connection;
    }

    /** Records the key too, if the index has one for {@code slot}. */
    void insertSlot(long slot) throws SQLException {
        connection.update(
                "INSERT INTO quarantined_slots (slot, key) VALUES (?1, (SELECT key FROM chunks WHERE slot = ?1))",
                slot);
    }

    void deleteSlot(long slot) throws SQLException {
        connection.update("DELETE FROM quarantined_slots WHERE slot = ?", slot);
    }

    /** Returns whether {@code slot} was quarantined and another slot has received its chunk since. */
    boolean deleteReplacedSlot(long slot) throws SQLException {
        return connection.update("DELETE FROM quarantined_slots WHERE slot = ? AND is_replaced", slot) > 0;
    }

    void markReplaced(ChunkKey key) throws SQLException {
        connection.update(
                "UPDATE quarantined_slots SET key = NULL, is_replaced = 1 WHERE key = ?", (Object) key.toBytes());
    }

    OptionalLong findSlot(ChunkKey key) throws SQLException {
        return ChunkIndex.querySlot(
                connection, "SELECT slot FROM quarantined_slots WHERE key = ?", (Object) key.toBytes());
    }

    OptionalLong findLowestSlot(long minSlot) throws SQLException {
        return ChunkIndex.querySlot(
                connection, "SELECT slot FROM quarantined_slots WHERE slot >= ? ORDER BY slot LIMIT 1", minSlot);
    }

    long countSlots() throws SQLException {
        return connection.queryLong("SELECT count(*) FROM quarantined_slots").orElseThrow();
    }
}
