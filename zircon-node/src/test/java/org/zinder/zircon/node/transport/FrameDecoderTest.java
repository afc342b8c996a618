package org.zinder.zircon.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.wire.MalformedMessageException;

class FrameDecoderTest {
    private static final String VERSION_1_STREAM = "01" + "000002cafe" + "000001ff";

    @Test
    void writesTheFixture() {
        ByteBuf stream = FrameDecoder.writeHello(Unpooled.buffer());
        FrameDecoder.writeFrame(HexFormat.of().parseHex("cafe"), stream);
        FrameDecoder.writeFrame(HexFormat.of().parseHex("ff"), stream);
        assertThat(ByteBufUtil.hexDump(stream)).isEqualTo(VERSION_1_STREAM);
    }

    @Property(seed = "1")
    void readsTheFixtureInPiecesOfAnySize(@ForAll @IntRange(min = 1, max = 10) int pieceBytes) {
        assertThat(decode(VERSION_1_STREAM, pieceBytes)).containsExactly("hello", "cafe", "ff");
    }

    @Test
    void rejectsOtherVersionsAndInvalidLengths() {
        assertThatThrownBy(() -> decode("02", 1))
                .isInstanceOf(MalformedMessageException.class)
                .hasMessageContaining("version 2");
        assertThatThrownBy(() -> decode("01000000", 4)).isInstanceOf(MalformedMessageException.class);
        assertThatThrownBy(() -> decode("01ffffff", 4)).isInstanceOf(MalformedMessageException.class);
    }

    @Property(tries = 500, seed = "1")
    void datagramFrameIsRejectedOrEncodesToTheSameBytes(
            @ForAll @IntRange(max = 3) int type, @ForAll @Size(max = 5) byte[] rest) {
        ByteBuf input = Unpooled.buffer().writeByte(type).writeBytes(rest);
        boolean isValid = (type == 0 && rest.length == 0) || (type == 2 && rest.length == 4);
        if (isValid) {
            ByteBuf encoded = DatagramFrame.decode(input.duplicate()).encode(ByteBufAllocator.DEFAULT);
            assertThat(ByteBufUtil.hexDump(encoded)).isEqualTo(ByteBufUtil.hexDump(input));
            encoded.release();
        } else {
            assertThatThrownBy(() -> DatagramFrame.decode(input)).isInstanceOf(MalformedMessageException.class);
        }
    }

    private static List<String> decode(String hex, int pieceBytes) {
        List<String> events = new ArrayList<>();
        FrameDecoder decoder = new FrameDecoder(new FrameDecoder.Listener() {
            @Override
            public void onHello() {
                events.add("hello");
            }

            @Override
            public void onFrameStart(int lengthBytes) {}

            @Override
            public void onFrame(ByteBuffer frame) {
                events.add(ByteBufUtil.hexDump(Unpooled.wrappedBuffer(frame)));
            }
        });
        ByteBuf input = Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex));
        while (input.isReadable()) {
            decoder.decode(input.readSlice(Math.min(pieceBytes, input.readableBytes())));
        }
        return events;
    }
}
