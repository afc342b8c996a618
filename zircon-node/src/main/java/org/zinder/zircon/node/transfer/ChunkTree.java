package org.zinder.zircon.node.transfer;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.FutureTask;
import org.zinder.zircon.core.client.ChunkSession.Urgency;
import org.zinder.zircon.core.file.ChunkCipher;
import org.zinder.zircon.core.file.FileLayout;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.Manifest;
import org.zinder.zircon.core.file.Stripe;
import org.zinder.zircon.core.file.StripeDecoder;
import org.zinder.zircon.core.file.StripeFetch;

/** The hash tree of one link: its root and its recently used index blocks. Thread-safe. */
final class ChunkTree {
    /** Each block takes about 50 kB and covers 31 MB of content. */
    private static final int MAX_CACHED_BLOCK_COUNT = 8;

    private record BlockPosition(int level, long blockIndex) {}

    private final ChunkNetwork.Session session;
    private final FileLink link;
    private final ChunkCipher cipher;
    private final Manifest manifest;
    private final SequencedMap<BlockPosition, FutureTask<List<Stripe>>> indexBlocks = new LinkedHashMap<>();

    /** Fetches the root. */
    ChunkTree(ChunkNetwork.Session session, FileLink link) throws IOException {
        this.session = session;
        this.link = link;
        CallerThreadSession requests = new CallerThreadSession(session);
        try {
            StripeFetch fetch = startFetch(requests, new Stripe(List.of(link.rootKey()), 1), 0);
            // Deriving the keys overlaps the round trip; the first use also loads the JDK's providers.
            cipher = new ChunkCipher(link.fileKey());
            awaitChunk(requests, fetch, 0);
            manifest = Manifest.decrypt(cipher, StripeDecoder.getOrRecoverChunk(fetch, 0));
        } finally {
            requests.close();
        }
    }

    /** Waits until the chunk at {@code index} has arrived or can be recovered. */
    static void awaitChunk(CallerThreadSession requests, StripeFetch fetch, int index) throws IOException {
        while (fetch.getChunk(index) == null && fetch.getState() != StripeFetch.State.COMPLETE) {
            switch (fetch.getState()) {
                case NOT_FOUND ->
                    throw new TransferException(
                            TransferException.Reason.NOT_FOUND,
                            fetch.getStripe().getParityCount() == 0
                                    ? "the network has no file with this link"
                                    : "the network has lost more chunks of this file than its parity can replace");
                case RETRY_LATER ->
                    throw new TransferException(
                            TransferException.Reason.RETRY_LATER, "the network did not deliver a chunk in time");
                default -> requests.awaitCallbacks();
            }
        }
    }

    ChunkNetwork.Session getSession() {
        return session;
    }

    FileLink getLink() {
        return link;
    }

    Manifest getManifest() {
        return manifest;
    }

    byte[] decryptBlock(int level, long blockIndex, StripeFetch fetch) {
        int index = (int) (blockIndex % Stripe.MAX_DATA_COUNT);
        return cipher.decrypt(level, blockIndex, StripeDecoder.getOrRecoverChunk(fetch, index));
    }

    Stripe getStripe(int level, long stripeIndex) throws IOException {
        Optional<Stripe> stripe = manifest.findStripe(level, stripeIndex);
        if (stripe.isPresent()) {
            return stripe.get();
        }
        return Blocking.await(loadIndexBlock(level, stripeIndex)::get)
                .get((int) (stripeIndex % FileLayout.STRIPES_PER_INDEX_BLOCK));
    }

    /** Starts to fetch the keys of a content stripe, and returns whether {@link #getStripe} would not wait. */
    boolean prefetchStripe(long stripeIndex) {
        return manifest.findStripe(0, stripeIndex).isPresent()
                || loadIndexBlock(0, stripeIndex).isDone();
    }

    private synchronized FutureTask<List<Stripe>> loadIndexBlock(int stripeLevel, long stripeIndex) {
        BlockPosition position = new BlockPosition(stripeLevel + 1, stripeIndex / FileLayout.STRIPES_PER_INDEX_BLOCK);
        FutureTask<List<Stripe>> task = indexBlocks.get(position);
        if (task == null || task.state() == FutureTask.State.FAILED) {
            task = new FutureTask<>(() -> fetchIndexBlock(position));
            Thread.startVirtualThread(task);
        }
        indexBlocks.putLast(position, task);
        if (indexBlocks.size() > MAX_CACHED_BLOCK_COUNT) {
            indexBlocks.pollFirstEntry();
        }
        return task;
    }

    private List<Stripe> fetchIndexBlock(BlockPosition position) throws IOException {
        Stripe stripe = getStripe(position.level(), position.blockIndex() / Stripe.MAX_DATA_COUNT);
        int index = (int) (position.blockIndex() % Stripe.MAX_DATA_COUNT);
        CallerThreadSession requests = new CallerThreadSession(session);
        try {
            StripeFetch fetch = startFetch(requests, stripe, index);
            awaitChunk(requests, fetch, index);
            byte[] block = decryptBlock(position.level(), position.blockIndex(), fetch);
            return manifest.decodeIndexBlock(position.level(), position.blockIndex(), block);
        } finally {
            requests.close();
        }
    }

    private static StripeFetch startFetch(CallerThreadSession requests, Stripe stripe, int index) {
        return new StripeFetch(requests, stripe, index, index + 1, Urgency.INTERACTIVE, () -> {});
    }
}
