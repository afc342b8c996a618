package org.zinder.zircon.testbed.load;

import java.util.Locale;
import java.util.Map;
import org.zinder.zircon.core.file.ChunkCipher;

/** What the network stores and what its readers ask for. */
public enum LoadMix {
    /** 350 MB of content for each node, on disks with a history. Most fetches belong to cold files. */
    ARCHIVE,
    /** What {@code zircon bench} does to a new cluster: 10 chunks for each node, and mostly popular single chunks. */
    BENCH,
    /** The step {@code steady} of {@code bin/benchmark}: a new cluster, and three cold chunks for each cold document. */
    DOCUMENTS;

    /** What an archive's document counts toward the load. It is fixed, so that more parity does not mean fewer. */
    private static final int FETCHES_PER_ARCHIVE_DOCUMENT = 229;

    private static final int DOCUMENT_BLOCK_COUNT = Math.ceilDiv(7_000_000, ChunkCipher.BLOCK_BYTES);
    private static final int VIDEO_BLOCK_COUNT = Math.ceilDiv(300_000_000, ChunkCipher.BLOCK_BYTES);
    private static final int FETCHES_PER_SEEK = 1 + Math.ceilDiv(1_000_000, ChunkCipher.BLOCK_BYTES);
    private static final double CHUNK_INSERTS_PER_FETCH = 1 / 2000.0;
    private static final int CHUNK_REQUESTS_PER_DOCUMENT = 3;

    /** The requests a second of each kind when readers ask for {@code fetchesPerSecond} chunks, those of files included. */
    public Map<RequestKind, Double> computeRates(double fetchesPerSecond) {
        return switch (this) {
            case ARCHIVE ->
                Map.of(
                        RequestKind.CHUNK,
                        0.1 * fetchesPerSecond,
                        RequestKind.ABSENT_KEY,
                        0.0025 * fetchesPerSecond,
                        RequestKind.DOCUMENT,
                        0.7875 * fetchesPerSecond / FETCHES_PER_ARCHIVE_DOCUMENT,
                        RequestKind.VIDEO,
                        0.1 * fetchesPerSecond / VIDEO_BLOCK_COUNT,
                        RequestKind.SEEK,
                        0.01 * fetchesPerSecond / FETCHES_PER_SEEK,
                        RequestKind.CHUNK_INSERT,
                        CHUNK_INSERTS_PER_FETCH * fetchesPerSecond);
            case BENCH ->
                Map.of(
                        RequestKind.CHUNK, 0.04 * fetchesPerSecond,
                        RequestKind.POPULAR_CHUNK, 0.76 * fetchesPerSecond,
                        RequestKind.DOCUMENT, 0.2 * fetchesPerSecond / DOCUMENT_BLOCK_COUNT,
                        RequestKind.CHUNK_INSERT, 3 * CHUNK_INSERTS_PER_FETCH * fetchesPerSecond);
            case DOCUMENTS -> {
                double documentsPerSecond = fetchesPerSecond / (DOCUMENT_BLOCK_COUNT + CHUNK_REQUESTS_PER_DOCUMENT);
                yield Map.of(
                        RequestKind.DOCUMENT,
                        documentsPerSecond,
                        RequestKind.CHUNK,
                        CHUNK_REQUESTS_PER_DOCUMENT * documentsPerSecond);
            }
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
