package org.zinder.zircon.core.membership;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.model.NodeId;

/**
 * An immutable set of revoked members, by the first 64 bits of their ids. The authority draws every key, so no member
 * can choose an id that collides with another.
 */
public final class RevocationList {
    static final RevocationList EMPTY = new RevocationList(LongStream.empty());

    private final long[] sortedLocations;

    private RevocationList(LongStream locations) {
        this.sortedLocations = locations.sorted().distinct().toArray();
    }

    static RevocationList read(ByteBuffer buffer) {
        int count = Short.toUnsignedInt(buffer.getShort());
        return new RevocationList(LongStream.range(0, count).map(_ -> buffer.getLong()));
    }

    void write(ByteBuffer buffer) {
        buffer.putShort((short) sortedLocations.length);
        Arrays.stream(sortedLocations).forEach(buffer::putLong);
    }

    RevocationList with(NodeId id) {
        return new RevocationList(LongStream.concat(Arrays.stream(sortedLocations), LongStream.of(id.location())));
    }

    public boolean contains(NodeId id) {
        return Arrays.binarySearch(sortedLocations, id.location()) >= 0;
    }

    public int size() {
        return sortedLocations.length;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RevocationList list && Arrays.equals(sortedLocations, list.sortedLocations);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(sortedLocations);
    }
}
