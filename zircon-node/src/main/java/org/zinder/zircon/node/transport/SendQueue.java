package org.zinder.zircon.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.quic.QuicStreamChannel;
import io.netty.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.wire.MessageCodec;

/** The messages of one priority on one link. It encodes them late, and writes them to a stream in slices. */
final class SendQueue {
    /** Small messages are batched up to this size, so that they share datagrams. */
    private static final int MIN_BATCH_BYTES = 4096;

    /** Charged for each message besides its encoding, so that the byte limits also bound the heap for tiny messages. */
    private static final int MESSAGE_OVERHEAD_BYTES = 64;

    /** A queue below this size ignores the node's backlog, so that peers that do not read cannot block other links. */
    private static final int GUARANTEED_QUEUE_BYTES = 4096;

    final QuicLink link;
    final Priority priority;

    /** Whether {@link UplinkScheduler} holds this queue in one of its rotations. */
    boolean isScheduled;

    private final UplinkScheduler scheduler;
    private final StreamPool streams;
    private final FairQueue messages;
    private @Nullable Batch batch;
    private long queuedBytes;
    private boolean isWritePending;

    SendQueue(QuicLink link, Priority priority, StreamPool streams, UplinkScheduler scheduler) {
        this.link = link;
        this.priority = priority;
        this.streams = streams;
        this.scheduler = scheduler;
        this.messages = new FairQueue(priority == Priority.CONTROL);
    }

    boolean offer(Message message, int sizeBytes) {
        int costBytes = sizeBytes + MESSAGE_OVERHEAD_BYTES;
        if (queuedBytes + costBytes > priority.maxLinkQueueBytes
                || (queuedBytes >= GUARANTEED_QUEUE_BYTES
                        && getWeightedBacklogBytes() + costBytes > priority.maxNodeBacklogBytes)) {
            return false;
        }
        messages.add(message);
        addQueuedBytes(costBytes);
        scheduler.schedule(this);
        return true;
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    /** False while the congestion window or flow control holds back the previous slice. */
    boolean isReady() {
        return !isWritePending && (batch != null || !messages.isEmpty());
    }

    boolean hasUnfinishedBatch() {
        return batch != null;
    }

    /** Returns the size of the slice. */
    int writeSlice(int maxSliceBytes) {
        Batch current = batch != null ? batch : createBatch();
        batch = current;
        int remainingBytes = current.frames().readableBytes();
        // A short remainder joins this slice, because by itself it would cost a timer and a datagram.
        int sliceBytes = remainingBytes < maxSliceBytes + maxSliceBytes / 2 ? remainingBytes : maxSliceBytes;
        isWritePending = true;
        link.recordWrite();
        link.requestDuplication();
        ChannelFuture write = current.stream().writeAndFlush(current.frames().readRetainedSlice(sliceBytes));
        // The promise of a write that completed at once would notify its listener in the middle of the caller's loop.
        if (write.isDone()) {
            onSliceWritten(write);
        } else {
            write.addListener(result -> {
                onSliceWritten(result);
                scheduler.schedule(this);
            });
        }
        return sliceBytes;
    }

    void clear() {
        messages.clear();
        addQueuedBytes(-queuedBytes);
        if (batch != null) {
            batch.frames().release();
            batch = null;
        }
    }

    /** The other links of this link's group count twice, so that a group fills about half of the node's backlog. */
    private long getWeightedBacklogBytes() {
        return scheduler.getBacklogBytes() + link.getGroup().queuedBytes - link.getQueuedBytes();
    }

    private Batch createBatch() {
        QuicStreamChannel stream = priority == Priority.CONTROL ? streams.getControlStream() : streams.acquireStream();
        ByteBuf frames = null;
        int costBytes = 0;
        do {
            Message message = messages.remove();
            byte[] encoded = MessageCodec.encode(message);
            if (frames == null) {
                frames = stream.alloc().directBuffer(FrameDecoder.MAX_HEADER_BYTES + encoded.length);
                streams.writeHelloIfNew(stream, frames);
            }
            FrameDecoder.writeFrame(encoded, frames);
            costBytes += MessageCodec.getEncodedSize(message) + MESSAGE_OVERHEAD_BYTES;
        } while (!messages.isEmpty() && frames.readableBytes() < MIN_BATCH_BYTES);
        return new Batch(stream, frames, costBytes);
    }

    private void onSliceWritten(Future<?> write) {
        isWritePending = false;
        if (!write.isSuccess()) {
            link.fail("a stream write failed");
        } else if (batch != null && !batch.frames().isReadable()) {
            batch.frames().release();
            streams.releaseStream(batch.stream());
            addQueuedBytes(-batch.costBytes());
            batch = null;
        }
    }

    private void addQueuedBytes(long deltaBytes) {
        queuedBytes += deltaBytes;
        link.getGroup().queuedBytes += deltaBytes;
        scheduler.addBacklogBytes(deltaBytes);
    }

    private record Batch(QuicStreamChannel stream, ByteBuf frames, int costBytes) {}
}
