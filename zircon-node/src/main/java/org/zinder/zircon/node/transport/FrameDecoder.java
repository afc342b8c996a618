package org.zinder.zircon.node.transport;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.wire.MalformedMessageException;
import org.zinder.zircon.core.wire.MessageCodec;

/**
 * The format of a stream: a hello, which is one byte with the protocol version, and then frames. A frame is a 3-byte
 * big-endian length and an encoded message.
 */
final class FrameDecoder {
    static final int PROTOCOL_VERSION = 1;
    static final int LENGTH_BYTES = 3;
    static final int MAX_HEADER_BYTES = 1 + LENGTH_BYTES;

    private final Listener listener;
    private boolean hasReadHello;
    private int lengthByteCount;
    private int length;
    private @Nullable ByteBuffer body;

    FrameDecoder(Listener listener) {
        this.listener = listener;
    }

    static ByteBuf writeHello(ByteBuf output) {
        return output.writeByte(PROTOCOL_VERSION);
    }

    static void writeFrame(byte[] encodedMessage, ByteBuf output) {
        output.writeMedium(encodedMessage.length).writeBytes(encodedMessage);
    }

    /** Consumes all of {@code input}, which may end anywhere. Throws {@link MalformedMessageException}. */
    void decode(ByteBuf input) {
        while (input.isReadable()) {
            if (!hasReadHello) {
                readHello(input.readUnsignedByte());
            } else if (body == null) {
                readLengthByte(input.readUnsignedByte());
            } else {
                readBody(input, body);
            }
        }
    }

    private void readHello(int version) {
        if (version != PROTOCOL_VERSION) {
            throw new MalformedMessageException(
                    "the peer uses protocol version " + version + ", but this node uses " + PROTOCOL_VERSION);
        }
        hasReadHello = true;
        listener.onHello();
    }

    private void readLengthByte(int value) {
        length = length << Byte.SIZE | value;
        if (++lengthByteCount < LENGTH_BYTES) {
            return;
        }
        if (length == 0 || length > MessageCodec.MAX_MESSAGE_BYTES) {
            throw new MalformedMessageException(
                    "frame length " + length + " is outside 1.." + MessageCodec.MAX_MESSAGE_BYTES);
        }
        listener.onFrameStart(length);
        body = ByteBuffer.allocate(length);
        length = 0;
        lengthByteCount = 0;
    }

    private void readBody(ByteBuf input, ByteBuffer target) {
        int byteCount = Math.min(input.readableBytes(), target.remaining());
        input.readBytes(target.array(), target.arrayOffset() + target.position(), byteCount);
        target.position(target.position() + byteCount);
        if (!target.hasRemaining()) {
            body = null;
            listener.onFrame(target.flip());
        }
    }

    interface Listener {
        void onHello();

        /** A buffer of {@code lengthBytes} is about to be allocated, and is held until {@link #onFrame}. */
        void onFrameStart(int lengthBytes);

        void onFrame(ByteBuffer frame);
    }
}
