package org.zinder.zircon.core.transfer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.client.Client;
import org.zinder.zircon.core.file.BlockPosition;
import org.zinder.zircon.core.file.ChunkCipher;
import org.zinder.zircon.core.file.FileLayout;
import org.zinder.zircon.core.file.Stripe;
import org.zinder.zircon.core.file.TreeDecoder;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.KeySlot;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Padding;

/**
 * Imitates downloads that ring neighbors served as exits, by reading a file of {@link Padding} of the same size. A guard can
 * tell that its neighbor started a download, but not whether a user did ({@code deniable}). Decoys have the sizes of the
 * network's real downloads, and are at most as frequent. See {@code journal/decoy-downloads.md}.
 */
public final class DecoyScheduler {
    /** Only the first decoy in the queue of a size class has a timer, so this also bounds their rate at any load. */
    private static final Duration MEAN_DELAY = Duration.ofMinutes(15);

    /** With a capacity of 1, a decoy would rarely follow another, so two downloads within minutes would reveal a reader. */
    private static final int QUEUE_CAPACITY = 3;

    /** A decoy is postponed if a task waits longer than this for the processor, or a message for the uplink. */
    private static final long MAX_WAIT_NANOS = Duration.ofMillis(50).toNanos();

    private final Host host;
    private final Client client;
    private final Color ownColor;
    private final Supplier<List<Peer>> ringNeighbors;

    /** In the order of their offers. Small decoys cannot displace large ones, and a neighbor causes one at a time. */
    private final List<PendingDecoy> pendingDecoys = new ArrayList<>(0);

    private record PendingDecoy(NodeId senderId, long sizeClass, FileLayout layout) {}

    public DecoyScheduler(Host host, Client client, Color ownColor, Supplier<List<Peer>> ringNeighbors) {
        this.host = host;
        this.client = client;
        this.ownColor = ownColor;
        this.ringNeighbors = ringNeighbors;
    }

    /**
     * With {@code probability}, asks a ring neighbor of {@code colors} for a decoy of {@code chunkCount} chunks, parity
     * included. Exits are drawn by uplink and neighbors are not, so slow nodes get as many decoys as fast ones.
     */
    public void offerDecoy(int chunkCount, double probability, ColorSet colors) {
        if (host.random().nextDouble() >= probability) {
            return;
        }
        List<Peer> candidates = ringNeighbors.get().stream()
                .filter(peer -> peer.getColor() != ownColor && colors.contains(peer.getColor()))
                .toList();
        if (!candidates.isEmpty()) {
            candidates
                    .get(host.random().nextInt(candidates.size()))
                    .send(new Message.DecoyOffer(chunkCount), TrafficClass.CONTROL);
        }
    }

    /** Ignores this node's own color, because a guard would recognize a decoy that it has asked for. */
    public void handleOffer(Peer sender, Message.DecoyOffer offer) {
        int chunkCount = Math.clamp(offer.chunkCount(), 1, KeySlot.COUNT_PER_CHUNK);
        long sizeClass = Math.round(StrictMath.log(chunkCount) / StrictMath.log(2));
        NodeId senderId = sender.getMember().id();
        int queuedCount = listQueuedDecoys(sizeClass).size();
        if (sender.getColor() != ownColor
                && ringNeighbors.get().contains(sender)
                && pendingDecoys.stream()
                        .noneMatch(pending -> pending.senderId().equals(senderId))
                && queuedCount < QUEUE_CAPACITY) {
            PendingDecoy decoy = new PendingDecoy(senderId, sizeClass, createLayout(chunkCount));
            pendingDecoys.add(decoy);
            if (queuedCount == 0) {
                scheduleDecoy(decoy);
            }
        }
    }

    private List<PendingDecoy> listQueuedDecoys(long sizeClass) {
        return pendingDecoys.stream()
                .filter(decoy -> decoy.sizeClass() == sizeClass)
                .toList();
    }

    private void scheduleDecoy(PendingDecoy decoy) {
        host.scheduler().schedule((long) (MEAN_DELAY.toNanos() * host.random().nextExponential()), () -> {
            if (client.isIdle() && !isOverloaded()) {
                startDecoy(decoy);
            } else {
                scheduleDecoy(decoy);
            }
        });
    }

    private boolean isOverloaded() {
        return Math.max(host.transport().getLagNanos(), host.transport().getQueueDelayNanos()) > MAX_WAIT_NANOS;
    }

    private void startDecoy(PendingDecoy decoy) {
        FileLayout layout = decoy.layout();
        ChunkSession session = client.openSession();
        ReadAheadBudget budget = new ReadAheadBudget(host.scheduler(), ReadAheadBudget.DEFAULT_CAPACITY_BYTES);
        discardBlocks(
                session,
                new FileReader(session, new PaddingDecoder(), budget).openRange(layout, 0, layout.getBlockCount(0)),
                decoy);
    }

    private void discardBlocks(ChunkSession session, RangeReader range, PendingDecoy decoy) {
        range.read(result -> {
            if (result instanceof ReadResult.Success && range.hasRemaining()) {
                discardBlocks(session, range, decoy);
            } else {
                range.cancel();
                session.close();
                pendingDecoys.remove(decoy);
                listQueuedDecoys(decoy.sizeClass()).stream().findFirst().ifPresent(this::scheduleDecoy);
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
