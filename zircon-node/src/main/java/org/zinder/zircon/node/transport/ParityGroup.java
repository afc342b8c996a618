package org.zinder.zircon.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The XOR of consecutive datagrams of one link. The sender appends it to them as a parity datagram. A receiver that
 * lacks exactly one of them restores it at once, which saves the round trip of a retransmission. A wrong restoration is
 * harmless, because QUIC authenticates the result.
 *
 * <p>A parity datagram holds {@link #MARKER}, the destination's connection id, the number of datagrams (1 byte), the
 * XOR of their lengths (2 bytes) and the XOR of their contents.
 */
final class ParityGroup {
    static final int HEADER_BYTES = 1 + ConnectionIds.LENGTH_BYTES + 1 + Short.BYTES;

    /** Smaller datagrams, which are mostly acknowledgements, belong to no group. */
    static final int MIN_MEMBER_BYTES = 200;

    /** The first byte of a QUIC packet has the bit 0x40 set, so this value is unambiguous. */
    private static final byte MARKER = 0x01;

    private static final int COUNT_OFFSET = 1 + ConnectionIds.LENGTH_BYTES;
    private static final int LENGTH_OFFSET = COUNT_OFFSET + 1;
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private byte @Nullable [] contents;
    private int memberCount;
    private int lengthParity;
    private int maxLength;

    static boolean isParity(ByteBuf datagram) {
        return datagram.getByte(datagram.readerIndex()) == MARKER;
    }

    static boolean isMember(ByteBuf datagram) {
        return isMemberLength(datagram.readableBytes());
    }

    int getMemberCount() {
        return memberCount;
    }

    void add(ByteBuf datagram) {
        int length = datagram.readableBytes();
        accumulate(datagram, datagram.readerIndex(), length);
        memberCount++;
        lengthParity ^= length;
        maxLength = Math.max(maxLength, length);
    }

    /** Returns the parity datagram of this group, which must not be empty, and starts the next group. */
    ByteBuf createParity(ByteBufAllocator allocator, long destinationId) {
        ByteBuf parity = allocator
                .directBuffer(HEADER_BYTES + maxLength)
                .writeByte(MARKER)
                .writeLong(destinationId)
                .writeByte(memberCount)
                .writeShort(lengthParity)
                .writeBytes(getContents(), 0, maxLength);
        clear();
        return parity;
    }

    /** Returns the missing datagram if exactly one is missing, and starts the next group. */
    @Nullable
    ByteBuf restoreMissing(ByteBufAllocator allocator, ByteBuf parity) {
        int start = parity.readerIndex();
        int length = parity.getUnsignedShort(start + LENGTH_OFFSET) ^ lengthParity;
        ByteBuf restored = null;
        if (parity.getUnsignedByte(start + COUNT_OFFSET) == memberCount + 1
                && isMemberLength(length)
                && length <= parity.readableBytes() - HEADER_BYTES) {
            accumulate(parity, start + HEADER_BYTES, length);
            restored = allocator.directBuffer(length).writeBytes(getContents(), 0, length);
        }
        clear();
        return restored;
    }

    private static boolean isMemberLength(int length) {
        return length >= MIN_MEMBER_BYTES && length <= QuicCodecs.MAX_PAYLOAD_BYTES;
    }

    private void accumulate(ByteBuf source, int start, int length) {
        byte[] target = getContents();
        // A ByteBuf checks its reference count on each access, which would dominate this loop.
        ByteBuffer bytes = source.nioBuffer(start, length).order(ByteOrder.LITTLE_ENDIAN);
        int offset = 0;
        for (; offset + Long.BYTES <= length; offset += Long.BYTES) {
            LONG_VIEW.set(target, offset, (long) LONG_VIEW.get(target, offset) ^ bytes.getLong(offset));
        }
        for (; offset < length; offset++) {
            target[offset] ^= bytes.get(offset);
        }
    }

    /** Allocated on demand, so that an idle link holds no buffer. */
    private byte[] getContents() {
        if (contents == null) {
            contents = new byte[QuicCodecs.MAX_PAYLOAD_BYTES];
        }
        return contents;
    }

    private void clear() {
        contents = null;
        memberCount = 0;
        lengthParity = 0;
        maxLength = 0;
    }
}
