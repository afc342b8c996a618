package org.zinder.zircon.node.http;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Counts the distinct bytes in ranges that may overlap. */
final class ByteCoverage {
    /** Beyond this count a range that touches no other is ignored, so the result is a lower bound. */
    static final int MAX_RANGE_COUNT = 1024;

    private final NavigableMap<Long, Long> endsByStart = new TreeMap<>();

    synchronized void addRange(long offset, long lengthBytes) {
        long start = offset;
        long end = offset + lengthBytes;
        Map.Entry<Long, Long> neighbor = endsByStart.floorEntry(end);
        while (neighbor != null && neighbor.getValue() >= start) {
            start = Math.min(start, neighbor.getKey());
            end = Math.max(end, neighbor.getValue());
            endsByStart.remove(neighbor.getKey());
            neighbor = endsByStart.floorEntry(end);
        }
        if (endsByStart.size() < MAX_RANGE_COUNT) {
            endsByStart.put(start, end);
        }
    }

    synchronized long getByteCount() {
        return endsByStart.entrySet().stream()
                .mapToLong(range -> range.getValue() - range.getKey())
                .sum();
    }
}
