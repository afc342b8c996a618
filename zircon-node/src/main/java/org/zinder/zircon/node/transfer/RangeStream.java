package org.zinder.zircon.node.transfer;

import static org.zinder.zircon.core.file.ChunkCipher.BLOCK_BYTES;
import static org.zinder.zircon.core.file.Stripe.MAX_DATA_COUNT;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.client.ChunkSession.Urgency;
import org.zinder.zircon.core.file.FileLayout;
import org.zinder.zircon.core.file.Stripe;
import org.zinder.zircon.core.file.StripeWindow;

/** Streams a non-empty range of content. Each block is delivered as soon as it arrives, while stripes are read ahead. */
final class RangeStream extends BlockInputStream {
    /** A range of so few chunks is bound by latency, not bandwidth, and hedging it early costs little. */
    private static final int MAX_INTERACTIVE_BLOCK_COUNT = 4;

    private final ChunkTree tree;
    private final MemoryBudget budget;
    private final CallerThreadSession requests;
    private final StripeWindow window;
    private final long endOffset;
    private final long endBlockIndex;
    private final Urgency urgency;
    private long offset;
    private long nextRequestedBlockIndex;
    private boolean closed;

    RangeStream(ChunkTree tree, MemoryBudget budget, long offset, long length) {
        this.tree = tree;
        this.budget = budget;
        this.offset = offset;
        requests = new CallerThreadSession(tree.getSession());
        endOffset = offset + length;
        endBlockIndex = Math.ceilDiv(endOffset, BLOCK_BYTES);
        nextRequestedBlockIndex = offset / BLOCK_BYTES;
        window = new StripeWindow(requests, endBlockIndex - nextRequestedBlockIndex);
        urgency = endBlockIndex - nextRequestedBlockIndex <= MAX_INTERACTIVE_BLOCK_COUNT
                ? Urgency.INTERACTIVE
                : Urgency.BULK;
    }

    @Override
    protected @Nullable ByteBuffer readBlock() throws IOException {
        if (closed) {
            throw new IOException("the stream is closed");
        }
        if (offset == endOffset) {
            return null;
        }
        requests.runReadyCallbacks();
        fillWindow();
        long blockIndex = offset / BLOCK_BYTES;
        ChunkTree.awaitChunk(requests, window.getFirst(), (int) (blockIndex % MAX_DATA_COUNT));
        byte[] block = tree.decryptBlock(0, blockIndex, window.getFirst());
        int start = (int) (offset % BLOCK_BYTES);
        int length = (int) Math.min(BLOCK_BYTES - start, endOffset - offset);
        offset += length;
        if (offset == endOffset || (blockIndex + 1) % MAX_DATA_COUNT == 0) {
            removeFirstStripe();
        }
        return ByteBuffer.wrap(block, start, length);
    }

    @Override
    public void close() {
        closed = true;
        while (window.getStripeCount() > 0) {
            removeFirstStripe();
        }
        requests.close();
    }

    private void fillWindow() throws IOException {
        while (nextRequestedBlockIndex < endBlockIndex && window.hasCapacity()) {
            long stripeIndex = nextRequestedBlockIndex / MAX_DATA_COUNT;
            boolean hasKeys = tree.prefetchStripe(stripeIndex);
            tree.prefetchStripe(
                    Math.min(stripeIndex + FileLayout.STRIPES_PER_INDEX_BLOCK, (endBlockIndex - 1) / MAX_DATA_COUNT));
            boolean isReadAhead = window.getStripeCount() > 0;
            if (isReadAhead && !hasKeys) {
                return;
            }
            Stripe stripe = tree.getStripe(0, stripeIndex);
            // The whole stripe is charged even for a short range, because recovering one chunk needs all the others.
            if (!isReadAhead) {
                budget.acquire(stripe.keys().size());
            } else if (!budget.tryAcquireExtra(
                    stripe.keys().size(), window.getStripeCount() * Stripe.MAX_CHUNK_COUNT)) {
                return;
            }
            requestStripe(stripe, stripeIndex * MAX_DATA_COUNT);
        }
    }

    private void requestStripe(Stripe stripe, long firstBlockIndex) {
        int toIndex = (int) Math.min(MAX_DATA_COUNT, endBlockIndex - firstBlockIndex);
        window.addStripe(stripe, (int) (nextRequestedBlockIndex - firstBlockIndex), toIndex, urgency, () -> {});
        nextRequestedBlockIndex = firstBlockIndex + toIndex;
        if (nextRequestedBlockIndex == endBlockIndex) {
            window.markEnd();
        }
    }

    private void removeFirstStripe() {
        budget.release(window.getFirst().getStripe().keys().size());
        window.removeFirst();
    }
}
