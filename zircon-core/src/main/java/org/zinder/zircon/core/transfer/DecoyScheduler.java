package org.zinder.zircon.core.transfer;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SequencedMap;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.client.Client;
import org.zinder.zircon.core.file.BlockPosition;
import org.zinder.zircon.core.file.ChunkCipher;
import org.zinder.zircon.core.file.FileLayout;
import org.zinder.zircon.core.file.Stripe;
import org.zinder.zircon.core.file.TreeDecoder;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.KeySlot;
import org.zinder.zircon.core.model.Padding;

/**
 * Imitates downloads that this node served as an exit, by reading a file of {@link Padding} of the same size. A guard can
 * tell that its neighbor started a download, but not whether a user did ({@code deniable}). Decoys have the sizes of the
 * network's real downloads, and are at most as frequent. See {@code journal/decoy-downloads.md}.
 */
public final class DecoyScheduler {
    /** One decoy is pending at a time, so this also bounds their rate at any load. */
    private static final Duration MEAN_DELAY = Duration.ofMinutes(20);

    /** A decoy is postponed if a task waits longer than this for the processor, or a message for the uplink. */
    private static final long MAX_WAIT_NANOS = Duration.ofMillis(50).toNanos();

    private final Host host;
    private final Client client;
    private boolean pending;

    public DecoyScheduler(Host host, Client client) {
        this.host = host;
        this.client = client;
    }

    /** Schedules a decoy of {@code chunkCount} chunks, parity included, with {@code probability}. */
    public void offerDecoy(int chunkCount, double probability) {
        if (!pending && host.random().nextDouble() < probability) {
            pending = true;
            scheduleDecoy(createLayout(chunkCount));
        }
    }

    private void scheduleDecoy(FileLayout layout) {
        host.scheduler().schedule((long) (MEAN_DELAY.toNanos() * host.random().nextExponential()), () -> {
            if (client.isIdle() && !isOverloaded()) {
                startDecoy(layout);
            } else {
                scheduleDecoy(layout);
            }
        });
    }

    private boolean isOverloaded() {
        return Math.max(host.transport().getLagNanos(), host.transport().getQueueDelayNanos()) > MAX_WAIT_NANOS;
    }

    private void startDecoy(FileLayout layout) {
        ChunkSession session = client.openSession();
        ReadAheadBudget budget =
                new ReadAheadBudget(host.scheduler()::getNanoTime, ReadAheadBudget.DEFAULT_CAPACITY_BYTES);
        discardBlocks(
                session,
                new FileReader(session, new PaddingDecoder(), budget).openRange(layout, 0, layout.getBlockCount(0)));
    }

    private void discardBlocks(ChunkSession session, RangeReader range) {
        range.read(result -> {
            if (result instanceof ReadResult.Success && range.hasRemaining()) {
                discardBlocks(session, range);
            } else {
                range.cancel();
                session.close();
                pending = false;
            }
        });
    }

    /** The largest file of at most {@code chunkCount} chunks, or one of a single block. */
    private static FileLayout createLayout(int chunkCount) {
        FileLayout layout = new FileLayout((long) chunkCount * ChunkCipher.BLOCK_BYTES);
        while (layout.getChunkCount(0) > chunkCount && layout.getBlockCount(0) > 1) {
            layout = new FileLayout(layout.sizeBytes() - ChunkCipher.BLOCK_BYTES);
        }
        return layout;
    }

    private static final class PaddingDecoder implements TreeDecoder {
        @Override
        public List<ChunkKey> listRootKeys() {
            return List.of(Padding.KEY, Padding.KEY);
        }

        @Override
        public List<ChunkKey> listMasks(BlockPosition position) {
            return Collections.nCopies(KeySlot.COUNT_PER_CHUNK, Padding.KEY);
        }

        @Override
        public List<ChunkKey> decodeKeys(BlockPosition position, Chunk chunk) {
            return listMasks(position);
        }

        @Override
        public List<Chunk> recoverChunks(
                Stripe stripe, SequencedMap<Integer, Chunk> chunks, SequencedMap<Integer, ChunkKey> missingKeys) {
            return Collections.nCopies(missingKeys.size(), Padding.CHUNK);
        }
    }
}
