package org.zinder.zircon.testbed.bench;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What each host preloads. All hosts use equal values except for {@code hostIndex}, so each can compute the keys of the
 * chunks that the others insert. Item {@code position} of a host has the index {@code position * hostCount + hostIndex}.
 *
 * @param hasSeekVideo whether a further video exists that only seeks read, so that they leave the others unread
 * @param hasHotFile whether host 0 publishes the file of the crowd
 */
public record CorpusPlan(
        long seed,
        int hostIndex,
        int hostCount,
        int coldChunkCount,
        int popularChunkCount,
        int documentCount,
        int videoCount,
        boolean hasSeekVideo,
        boolean hasHotFile,
        long documentBytes,
        long videoBytes) {

    /** The length of a seek, and of the prefix of a video whose arrival is timed. */
    static final int MEGABYTE = 1_000_000;

    enum Series {
        COLD_CHUNKS,
        POPULAR_CHUNKS,
        DOCUMENTS,
        VIDEOS,
        SEEK_VIDEO,
        HOT_FILE
    }

    public CorpusPlan {
        if (hostCount < 1 || hostIndex < 0 || hostIndex >= hostCount) {
            throw new IllegalArgumentException(
                    "--host-index must be at least 0 and below --host-count " + hostCount + ", got " + hostIndex);
        }
        for (int count : List.of(coldChunkCount, popularChunkCount, documentCount, videoCount)) {
            if (count < 0 || (long) count * hostCount > Integer.MAX_VALUE) {
                throw new IllegalArgumentException(
                        "an item count must be between 0 and " + Integer.MAX_VALUE / hostCount + ", got " + count);
            }
        }
        if (videoBytes < MEGABYTE) {
            throw new IllegalArgumentException("--video-size must be at least 1MB, got " + videoBytes + " bytes");
        }
    }

    /** The chunks that host {@code ownerIndex} inserts. */
    public List<Item> listChunks(int ownerIndex) {
        if (ownerIndex < 0 || ownerIndex >= hostCount) {
            throw new IllegalArgumentException(
                    "a host index must be between 0 and " + (hostCount - 1) + ", got " + ownerIndex);
        }
        return Stream.concat(
                        IntStream.range(0, coldChunkCount)
                                .mapToObj(position -> getChunk(Series.COLD_CHUNKS, position, ownerIndex)),
                        IntStream.range(0, popularChunkCount)
                                .mapToObj(position -> getChunk(Series.POPULAR_CHUNKS, position, ownerIndex)))
                .toList();
    }

    /** A cold chunk that only this host reads. The next host inserts it. */
    Item getColdChunk(int position) {
        return getChunk(Series.COLD_CHUNKS, position, (hostIndex + 1) % hostCount);
    }

    /** {@code rank} counts over the popular chunks of all hosts. */
    Item getPopularChunk(int rank) {
        return Item.createChunk(deriveSeed(Series.POPULAR_CHUNKS), rank);
    }

    Item getHotFile() {
        return new Item(deriveSeed(Series.HOT_FILE), 0, documentBytes, null);
    }

    /** The files that this host publishes, largest first. */
    List<Item> listFiles() {
        return Stream.of(
                        listFiles(Series.VIDEOS, videoCount, videoBytes),
                        listFiles(Series.SEEK_VIDEO, hasSeekVideo ? 1 : 0, videoBytes),
                        listFiles(Series.HOT_FILE, hasHotFile && hostIndex == 0 ? 1 : 0, documentBytes),
                        listFiles(Series.DOCUMENTS, documentCount, documentBytes))
                .flatMap(files -> files)
                .toList();
    }

    boolean isCompatibleWith(CorpusPlan other) {
        return seed == other.seed
                && hostIndex == other.hostIndex
                && hostCount == other.hostCount
                && documentBytes == other.documentBytes
                && videoBytes == other.videoBytes;
    }

    /** Takes from {@code earlier} each count that is 0 here. */
    CorpusPlan mergeEarlier(CorpusPlan earlier) {
        return new CorpusPlan(
                seed,
                hostIndex,
                hostCount,
                coldChunkCount > 0 ? coldChunkCount : earlier.coldChunkCount,
                popularChunkCount > 0 ? popularChunkCount : earlier.popularChunkCount,
                documentCount > 0 ? documentCount : earlier.documentCount,
                videoCount > 0 ? videoCount : earlier.videoCount,
                hasSeekVideo || earlier.hasSeekVideo,
                hasHotFile || earlier.hasHotFile,
                documentBytes,
                videoBytes);
    }

    long deriveSeed(Series series) {
        return new SplittableRandom(
                        new SplittableRandom(seed).nextLong() + series.name().hashCode())
                .nextLong();
    }

    private Item getChunk(Series series, int position, int ownerIndex) {
        return Item.createChunk(deriveSeed(series), position * hostCount + ownerIndex);
    }

    private Stream<Item> listFiles(Series series, int count, long sizeBytes) {
        return IntStream.range(0, count)
                .mapToObj(position -> new Item(deriveSeed(series), position * hostCount + hostIndex, sizeBytes, null));
    }
}
