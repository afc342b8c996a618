package org.zinder.zircon.core.file;

import java.util.ArrayList;
import java.util.List;
import org.zinder.zircon.core.model.ChunkKey;

/** The keys of up to 64 data chunks and then of their parity. Any {@code dataCount} of the chunks yield the rest. */
public record Stripe(List<ChunkKey> keys, int dataCount) {
    public static final int MAX_DATA_COUNT = 64;
    public static final int MAX_PARITY_COUNT = 4;
    public static final int MAX_CHUNK_COUNT = MAX_DATA_COUNT + MAX_PARITY_COUNT;

    /** One parity chunk, and one more for every 16 data chunks, up to the maximum. */
    public static int getParityCount(int dataCount) {
        return dataCount == 0 ? 0 : Math.min(MAX_PARITY_COUNT, 1 + dataCount * MAX_PARITY_COUNT / MAX_DATA_COUNT);
    }

    /** The number of chunks, parity included, in the stripes of {@code dataCount} data chunks. */
    public static long getChunkCount(long dataCount) {
        int remainder = (int) (dataCount % MAX_DATA_COUNT);
        return dataCount / MAX_DATA_COUNT * MAX_CHUNK_COUNT + remainder + getParityCount(remainder);
    }

    /** Splits {@link #getChunkCount getChunkCount(dataCount)} keys into their stripes. */
    public static List<Stripe> split(List<ChunkKey> keys, int dataCount) {
        List<Stripe> stripes = new ArrayList<>();
        for (int start = 0; start < keys.size(); start += MAX_CHUNK_COUNT) {
            stripes.add(new Stripe(
                    keys.subList(start, Math.min(keys.size(), start + MAX_CHUNK_COUNT)),
                    Math.min(MAX_DATA_COUNT, dataCount - stripes.size() * MAX_DATA_COUNT)));
        }
        return stripes;
    }

    public int getParityCount() {
        return keys.size() - dataCount;
    }
}
