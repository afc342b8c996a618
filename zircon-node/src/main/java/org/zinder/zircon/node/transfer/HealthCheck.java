package org.zinder.zircon.node.transfer;

import static org.zinder.zircon.core.file.ChunkCipher.BLOCK_BYTES;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.core.file.FileLayout;
import org.zinder.zircon.core.file.Stripe;

/** Counts the replicas of a link's chunks, once each and in constant memory. Ranges must be checked in order. */
final class HealthCheck implements AutoCloseable {
    /** Counts carry no chunk, so many can be in flight. */
    private static final int READ_AHEAD_STRIPE_COUNT = 6;

    private final ChunkTree tree;
    private final FileLayout layout;
    private final long endBlockIndex;
    private final ReplicaCensus rootCensus;
    private final List<ReplicaCensus> manifestCensuses = new ArrayList<>();
    /** By the first block index of the stripe. */
    private final NavigableMap<Long, ReplicaCensus> contentCensuses = new TreeMap<>();

    private final SortedMap<Integer, Long> histogram = new TreeMap<>();
    private HealthState state = HealthState.INTACT;
    private long talliedEndBlockIndex;
    private long requestedEndBlockIndex;
    private long fileCount;

    /** No content beyond {@code endOffset} is counted. */
    HealthCheck(ChunkTree tree, long endOffset) throws IOException {
        this.tree = tree;
        layout = tree.getManifest().getLayout();
        endBlockIndex = Math.ceilDiv(endOffset, BLOCK_BYTES);
        rootCensus = new ReplicaCensus(tree.getSession(), tree.getDecoder().listRootKeys(), 1);
        manifestCensuses.add(rootCensus);
    }

    FileHealth checkFile(FileEntry file) throws IOException {
        fileCount++;
        return checkRange(file);
    }

    FileHealth checkRange(FileEntry range) throws IOException {
        FileTally tally = new FileTally();
        if (layout.isInline() || range.sizeBytes() == 0) {
            tally.addChunk(rootCensus, 0);
        } else {
            for (long block = range.offset() / BLOCK_BYTES; block * BLOCK_BYTES < range.getEndOffset(); block++) {
                Stripe stripe = layout.getStripe(0, block);
                tally.addChunk(getContentCensus(stripe), (int) (block - stripe.firstBlockIndex()));
            }
        }
        return tally.toHealth(range);
    }

    /** Counts the index chunks, and sums up. */
    HealthSummary finish() throws IOException {
        for (int level = 1; level <= layout.getTopLevel(); level++) {
            for (long block = 0; block < layout.getBlockCount(level); ) {
                Stripe stripe = layout.getStripe(level, block);
                block = stripe.getEndBlockIndex();
                manifestCensuses.add(startCensus(level, stripe));
                if (manifestCensuses.size() > READ_AHEAD_STRIPE_COUNT) {
                    tallyStripe(manifestCensuses.removeFirst());
                }
            }
        }
        for (ReplicaCensus census : manifestCensuses) {
            tallyStripe(census);
        }
        long chunkCount = histogram.values().stream().mapToLong(Long::longValue).sum();
        long unknownCount = histogram.getOrDefault(ReplicaCensus.UNKNOWN_COUNT, 0L);
        return new HealthSummary(state, fileCount, chunkCount, new TreeMap<>(histogram.tailMap(0)), unknownCount);
    }

    @Override
    public void close() {
        manifestCensuses.forEach(ReplicaCensus::cancel);
        contentCensuses.values().forEach(ReplicaCensus::cancel);
    }

    private ReplicaCensus getContentCensus(Stripe stripe) throws IOException {
        if (stripe.firstBlockIndex() >= talliedEndBlockIndex) {
            contentCensuses.headMap(stripe.firstBlockIndex()).clear();
            requestedEndBlockIndex = Math.max(requestedEndBlockIndex, stripe.firstBlockIndex());
            while (requestedEndBlockIndex < endBlockIndex && contentCensuses.size() < READ_AHEAD_STRIPE_COUNT) {
                Stripe next = layout.getStripe(0, requestedEndBlockIndex);
                contentCensuses.put(next.firstBlockIndex(), startCensus(0, next));
                requestedEndBlockIndex = next.getEndBlockIndex();
            }
            tallyStripe(contentCensuses.firstEntry().getValue());
            talliedEndBlockIndex = stripe.getEndBlockIndex();
        }
        return contentCensuses.firstEntry().getValue();
    }

    private ReplicaCensus startCensus(int level, Stripe stripe) throws IOException {
        return new ReplicaCensus(tree.getSession(), tree.readStripeKeys(level, stripe), stripe.dataCount());
    }

    private void tallyStripe(ReplicaCensus census) throws IOException {
        int[] counts = census.awaitCounts();
        for (int index = 0; index < counts.length; index++) {
            histogram.merge(counts[index], 1L, Long::sum);
            state = state.combine(census.getChunkState(index));
        }
    }

    private static final class FileTally {
        private long chunkCount;
        private long missingCount;
        private long unknownCount;
        private int minCount = Integer.MAX_VALUE;
        private HealthState state = HealthState.INTACT;

        void addChunk(ReplicaCensus census, int index) throws IOException {
            int count = census.awaitCounts()[index];
            chunkCount++;
            state = state.combine(census.getChunkState(index));
            if (count == ReplicaCensus.UNKNOWN_COUNT) {
                unknownCount++;
            } else {
                minCount = Math.min(minCount, count);
                missingCount += count == 0 ? 1 : 0;
            }
        }

        FileHealth toHealth(FileEntry file) {
            int reportedMinCount = unknownCount == chunkCount ? ReplicaCensus.UNKNOWN_COUNT : minCount;
            return new FileHealth(
                    file.path(), file.sizeBytes(), chunkCount, reportedMinCount, missingCount, unknownCount, state);
        }
    }
}
