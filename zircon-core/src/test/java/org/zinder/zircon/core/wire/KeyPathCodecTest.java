package org.zinder.zircon.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.KeyPath;
import org.zinder.zircon.core.model.KeySlot;

class KeyPathCodecTest {
    @ParameterizedTest
    @CsvSource({"0, 1, 64", "0, 26, 1000", "1, 1, 1000", "3, 26, 1000"})
    void batchRoundTripsWithinItsPadding(int slotCount, int pathCount, int expectedSizeBytes) {
        List<KeyPath> paths = IntStream.range(0, pathCount)
                .mapToObj(index -> createPath(slotCount, index))
                .toList();
        TunnelMessage batch = new TunnelMessage.FetchBatch(7, paths, ColorSet.of(Color.BLUE));

        byte[] bytes = TunnelMessageCodec.encode(batch);

        assertThat(bytes).hasSize(expectedSizeBytes);
        assertThat(TunnelMessageCodec.decode(ByteBuffer.wrap(bytes))).isEqualTo(batch);
    }

    private static KeyPath createPath(int slotCount, int index) {
        ChunkKey key = new ChunkKey(index, 2, 3, slotCount);
        return slotCount == 0
                ? KeyPath.of(key)
                : createPath(slotCount - 1, 1000).append(new KeySlot(index, key));
    }
}
