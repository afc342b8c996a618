package org.zinder.zircon.testbed.simulation.scenario;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.file.FileLayout;
import org.zinder.zircon.core.file.Stripe;
import org.zinder.zircon.core.file.StripeFetch;
import org.zinder.zircon.core.file.StripeWindow;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

/** Reads one file through its own session with the production stripe scheduler. It runs on the reader's thread. */
final class Download {
    static final int DOCUMENT_DATA_COUNT = (int) new FileLayout(7_000_000).getBlockCount(0);
    static final FileLayout VIDEO_LAYOUT = new FileLayout(300_000_000);
    static final int MEGABYTE_CHUNK_COUNT = Math.ceilDiv(1_000_000, Chunk.SIZE_BYTES);

    private final UserRequest request;
    private final Supplier<ChunkKey> keySupplier;
    private final ChunkSession session;
    private StripeWindow window;
    private final Set<ChunkKey> missingFirstMegabyteKeys = new HashSet<>();
    private int addedStripeCount;
    private boolean indexLoaded;

    /** {@code keySupplier} gives the keys of the file in order, the root first. */
    Download(UserRequest request, Supplier<ChunkKey> keySupplier) {
        this.request = request;
        this.keySupplier = keySupplier;
        this.session = new VerifyingSession(request.reader.getProtocolNode().openSession(), this::verifyResult);
        this.window = new StripeWindow(session);
    }

    void fetchDocument() {
        fetchRoot(keySupplier.get(), 1, () -> window.fetchAll(createStripes(DOCUMENT_DATA_COUNT), this::finish));
    }

    /** The root lists the first stripes, and the index blocks, which load meanwhile, list the others. */
    void fetchVideo() {
        window = new StripeWindow(session, VIDEO_LAYOUT.getBlockCount(0));
        fetchRoot(keySupplier.get(), 1, () -> {
            addVideoStripes();
            new StripeWindow(session).fetchAll(createStripes((int) VIDEO_LAYOUT.getBlockCount(1)), state -> {
                indexLoaded = state == StripeFetch.State.COMPLETE;
                if (indexLoaded) {
                    addVideoStripes();
                } else {
                    finish(state);
                }
            });
        });
    }

    /** The first key stands for the index block, since a player that seeks already has the root. */
    void fetchSeekTarget() {
        fetchRoot(keySupplier.get(), 1, () -> {
            Stripe stripe = createStripes(Stripe.MAX_DATA_COUNT).getFirst();
            window.addStripe(
                    stripe,
                    0,
                    MEGABYTE_CHUNK_COUNT,
                    ChunkSession.Urgency.BULK,
                    () -> finish(window.getFirst().getState()));
        });
    }

    private void fetchRoot(ChunkKey key, int attemptCount, Runnable continuation) {
        session.fetch(key, ChunkSession.Urgency.INTERACTIVE, result -> {
            if (result instanceof FetchResult.Found) {
                continuation.run();
            } else if (result instanceof FetchResult.RetryLater && attemptCount < StripeFetch.MAX_ATTEMPTS) {
                fetchRoot(key, attemptCount + 1, continuation);
            } else {
                finish(StripeFetch.State.RETRY_LATER);
            }
        });
    }

    private void addVideoStripes() {
        long stripeCount = VIDEO_LAYOUT.getStripeCount(0);
        long knownCount = indexLoaded ? stripeCount : VIDEO_LAYOUT.getLeadingStripeCount();
        while (addedStripeCount < knownCount && window.hasCapacity()) {
            long remainingCount = VIDEO_LAYOUT.getBlockCount(0) - (long) addedStripeCount * Stripe.MAX_DATA_COUNT;
            Stripe stripe = createStripes((int) Math.min(Stripe.MAX_DATA_COUNT, remainingCount))
                    .getFirst();
            if (addedStripeCount == 0) {
                missingFirstMegabyteKeys.addAll(stripe.keys().subList(0, MEGABYTE_CHUNK_COUNT));
            }
            window.addStripe(stripe, 0, stripe.dataCount(), ChunkSession.Urgency.BULK, this::consumeVideoStripes);
            if (++addedStripeCount == stripeCount) {
                window.markEnd();
            }
        }
    }

    private void consumeVideoStripes() {
        while (window.getStripeCount() > 0 && window.getFirst().getState() == StripeFetch.State.COMPLETE) {
            request.markFirstMegabyte();
            window.removeFirst();
        }
        addVideoStripes();
        if (window.getStripeCount() > 0 && window.getFirst().getState() != StripeFetch.State.PENDING) {
            finish(window.getFirst().getState());
        } else if (window.getStripeCount() == 0 && addedStripeCount == VIDEO_LAYOUT.getStripeCount(0)) {
            finish(StripeFetch.State.COMPLETE);
        }
    }

    private List<Stripe> createStripes(int dataCount) {
        return Stripe.split(
                Stream.generate(keySupplier)
                        .limit(Stripe.getChunkCount(dataCount))
                        .toList(),
                dataCount);
    }

    private void verifyResult(ChunkKey key, FetchResult result) {
        request.counts.addResult(key, result);
        if (result instanceof FetchResult.Found
                && missingFirstMegabyteKeys.remove(key)
                && missingFirstMegabyteKeys.isEmpty()) {
            request.markFirstMegabyte();
        }
    }

    private void finish(StripeFetch.State state) {
        request.finish(state == StripeFetch.State.COMPLETE);
        window.cancel();
        session.close();
    }
}
