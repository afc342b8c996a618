package org.zinder.zircon.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class ParityGroupTest {
    private static final ByteBufAllocator ALLOCATOR = ByteBufAllocator.DEFAULT;

    @Property(tries = 200, seed = "1")
    void restoresAnyOneMissingDatagram(@ForAll long seed, @ForAll @IntRange(min = 1, max = 30) int datagramCount) {
        Random random = new Random(seed);
        List<ByteBuf> datagrams = createDatagrams(random, datagramCount);
        int missingIndex = random.nextInt(datagramCount);
        assertThat(restore(datagrams, Set.of(missingIndex)))
                .contains(ByteBufUtil.getBytes(datagrams.get(missingIndex)));
    }

    @Test
    void restoresNothingIfNoneOrSeveralAreMissing() {
        List<ByteBuf> datagrams = createDatagrams(new Random(1), 5);
        assertThat(restore(datagrams, Set.of())).isEmpty();
        assertThat(restore(datagrams, Set.of(1, 3))).isEmpty();
    }

    @Test
    void parityHeaderMatchesTheFixture() {
        ParityGroup group = new ParityGroup();
        group.add(Unpooled.buffer().writeByte(0x4f).writeZero(255));
        group.add(Unpooled.buffer().writeByte(0x41).writeZero(511));
        ByteBuf parity = group.createParity(ALLOCATOR, 0x0102030405060700L);
        assertThat(ByteBufUtil.hexDump(parity, 0, 14)).isEqualTo("0101020304050607000203000e00");
        assertThat(ConnectionIds.readDestinationId(parity)).isEqualTo(0x0102030405060700L);
        parity.release();
    }

    @Property(tries = 500, seed = "1")
    void forgedLengthNeverReadsPastTheParity(
            @ForAll short claimedLength, @ForAll @IntRange(min = 2, max = 1500) int length) {
        ByteBuf parity = Unpooled.buffer()
                .writeByte(1)
                .writeLong(0)
                .writeByte(1)
                .writeShort(claimedLength)
                .writeZero(length);
        ByteBuf restored = new ParityGroup().restoreMissing(ALLOCATOR, parity);
        if (restored != null) {
            assertThat(restored.readableBytes()).isLessThanOrEqualTo(length);
            restored.release();
        }
    }

    private static List<ByteBuf> createDatagrams(Random random, int count) {
        List<ByteBuf> datagrams = new ArrayList<>();
        while (datagrams.size() < count) {
            byte[] bytes = new byte[random.nextInt(ParityGroup.MIN_MEMBER_BYTES, QuicCodecs.MAX_PAYLOAD_BYTES + 1)];
            random.nextBytes(bytes);
            datagrams.add(Unpooled.wrappedBuffer(bytes));
        }
        return datagrams;
    }

    private static Optional<byte[]> restore(List<ByteBuf> datagrams, Set<Integer> missingIndexes) {
        ParityGroup sent = new ParityGroup();
        ParityGroup received = new ParityGroup();
        for (int index = 0; index < datagrams.size(); index++) {
            sent.add(datagrams.get(index));
            if (!missingIndexes.contains(index)) {
                received.add(datagrams.get(index));
            }
        }
        ByteBuf parity = sent.createParity(ALLOCATOR, 0);
        ByteBuf restored = received.restoreMissing(ALLOCATOR, parity);
        Optional<byte[]> bytes = Optional.ofNullable(restored).map(ByteBufUtil::getBytes);
        parity.release();
        ReferenceCountUtil.release(restored);
        return bytes;
    }
}
