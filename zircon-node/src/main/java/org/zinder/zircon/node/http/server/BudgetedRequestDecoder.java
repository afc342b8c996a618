package org.zinder.zircon.node.http.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;

/**
 * Charges the heads of a connection's unanswered requests, and the bodies of pipelined ones, to a budget that all
 * connections share. Closes the connection if they do not fit.
 */
final class BudgetedRequestDecoder extends HttpRequestDecoder {
    /** Fits an ordinary request, which therefore passes even if other connections have exhausted the budget. */
    private static final int UNCHARGED_BYTES = 6 * 1024;

    /** The objects of one parsed header. */
    private static final int LINE_OVERHEAD_BYTES = 128;

    private final Semaphore budgetBytes;
    private final Deque<Integer> requestCosts = new ArrayDeque<>();
    private boolean isInRequest;
    private boolean isInBody;
    private int usedBytes;

    /** The peak of {@link #usedBytes}, since the parser keeps its buffer until the connection closes. */
    private int reservedBytes = UNCHARGED_BYTES;

    BudgetedRequestDecoder(HttpDecoderConfig limits, Semaphore budgetBytes) {
        super(limits);
        this.budgetBytes = budgetBytes;
    }

    /** Reports that the oldest request has been answered. Thread-safe. */
    synchronized void finishRequest() {
        usedBytes -= Objects.requireNonNullElse(requestCosts.pollFirst(), 0);
    }

    /** Returns the reservation of a closed connection. */
    synchronized void releaseBudget() {
        budgetBytes.release(reservedBytes - UNCHARGED_BYTES);
        reservedBytes = UNCHARGED_BYTES;
    }

    @Override
    protected synchronized void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
            throws Exception {
        if (!context.channel().isOpen()) {
            input.skipBytes(input.readableBytes());
            return;
        }
        if (!isInRequest || requestCosts.isEmpty()) {
            requestCosts.addLast(0);
            isInRequest = true;
        }
        int startIndex = input.readerIndex();
        super.decode(context, input, messages);
        if ((!isInBody || requestCosts.size() > 1) && !tryCharge(estimateCost(input, startIndex))) {
            var _ = context.close();
        }
        for (Object message : messages) {
            isInRequest = !(message instanceof LastHttpContent);
            isInBody = isInRequest;
        }
    }

    /** Each byte is held by the parser's buffer and by its result. */
    private static int estimateCost(ByteBuf input, int startIndex) {
        int costBytes = 0;
        for (int index = startIndex; index < input.readerIndex(); index++) {
            costBytes += input.getByte(index) == '\n' ? LINE_OVERHEAD_BYTES : 2;
        }
        return costBytes;
    }

    private boolean tryCharge(int costBytes) {
        requestCosts.addLast(requestCosts.removeLast() + costBytes);
        usedBytes += costBytes;
        if (usedBytes > reservedBytes && budgetBytes.tryAcquire(usedBytes - reservedBytes)) {
            reservedBytes = usedBytes;
        }
        return usedBytes <= reservedBytes;
    }
}
