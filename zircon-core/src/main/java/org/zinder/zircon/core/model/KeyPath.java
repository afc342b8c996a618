package org.zinder.zircon.core.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Names a chunk without knowing its key: start at {@code baseKey}, and read each slot from the chunk before. */
public record KeyPath(ChunkKey baseKey, List<KeySlot> slots) {
    /** The root and two levels of index blocks lead to every chunk of the largest file. */
    public static final int MAX_SLOT_COUNT = 3;

    public KeyPath {
        if (slots.size() > MAX_SLOT_COUNT) {
            throw new IllegalArgumentException(
                    "slots must have at most " + MAX_SLOT_COUNT + " elements, got " + slots.size());
        }
    }

    public static KeyPath of(ChunkKey key) {
        return new KeyPath(key, List.of());
    }

    public KeyPath append(KeySlot slot) {
        List<KeySlot> longer = new ArrayList<>(slots);
        longer.add(slot);
        return new KeyPath(baseKey, longer);
    }

    /** The chunk that holds the last slot, or null if {@code baseKey} is the key itself. */
    public @Nullable KeyPath findParent() {
        return slots.isEmpty() ? null : new KeyPath(baseKey, slots.subList(0, slots.size() - 1));
    }
}
