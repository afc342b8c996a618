package org.zinder.zircon.core.table;

import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A key with a value, or a tombstone, which hides the key's row in all lower levels. Callers must not modify the arrays. */
public final class Row {
    public static final Comparator<Row> KEY_ORDER = (left, right) -> Arrays.compareUnsigned(left.key, right.key);

    private final byte[] key;
    private final byte @Nullable [] value;

    public Row(byte[] key, byte @Nullable [] value) {
        this.key = key;
        this.value = value;
    }

    public static Row createTombstone(byte[] key) {
        return new Row(key, null);
    }

    public byte[] getKey() {
        return key;
    }

    /** Empty for a tombstone. */
    public byte[] getValue() {
        return value == null ? new byte[0] : value;
    }

    public boolean isTombstone() {
        return value == null;
    }
}
