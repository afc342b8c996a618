package org.zinder.zircon.node.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.Sha256;

class FrameCipherTest {
    private static final byte[] FORWARD_KEY = Sha256.computeDigest(new byte[] {1});
    private static final byte[] BACKWARD_KEY = Sha256.computeDigest(new byte[] {2});
    private static final TunnelMessage PROBE = new TunnelMessage.Probe(1);

    private final FrameCipher sender = new FrameCipher(FORWARD_KEY, BACKWARD_KEY);
    private final FrameCipher receiver = new FrameCipher(BACKWARD_KEY, FORWARD_KEY);

    @Test
    void chunkTravelsInAFrameOfTheLargeSize() {
        TunnelMessage result = new TunnelMessage.Result(3, new FetchResult.Found(Chunk.of(new byte[Chunk.SIZE_BYTES])));
        Opaque frame = sender.seal(result);
        assertThat(frame.getSizeBytes())
                .isEqualTo(TunnelMessage.LARGE_SIZE_BYTES + NodeCryptography.FRAME_OVERHEAD_BYTES);
        assertThat(receiver.open(frame)).isEqualTo(result);
    }

    @Test
    void shuffledFramesOpenExactlyOnce() {
        List<Opaque> frames = new ArrayList<>();
        for (int index = 0; index < ReplayWindow.SIZE; index++) {
            frames.add(sender.seal(PROBE));
        }
        Collections.shuffle(frames, new Random(1));
        assertThat(frames).allMatch(frame -> PROBE.equals(receiver.open(frame)));
        assertThat(frames).allMatch(frame -> receiver.open(frame) == null);
    }

    @Test
    void everyModifiedBitIsDetectedAndLeavesTheWindowUnchanged() {
        Opaque frame = sender.seal(PROBE);
        for (int bitIndex = 0; bitIndex < frame.getSizeBytes() * Byte.SIZE; bitIndex++) {
            byte[] modified = frame.getBytes().clone();
            modified[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThat(receiver.open(Opaque.of(modified)))
                    .as("bit %d", bitIndex)
                    .isNull();
        }
        assertThat(receiver.open(frame)).isEqualTo(PROBE);
    }

    @Test
    void malformedFramesAreRefused() {
        assertThat(receiver.open(Opaque.of(new byte[3]))).isNull();
        byte[] truncatedChunk = Arrays.copyOf(new byte[] {0, 0, 0, 1, 4, 1}, TunnelMessage.SMALL_SIZE_BYTES);
        assertThat(receiver.open(sender.sealBytes(truncatedChunk))).isNull();
    }

    @Test
    void frameWithAnUnknownTagAndSizeOpensAsThePlaceholder() {
        byte[] unknownMessage = ByteBuffer.allocate(777).putLong(-1).array();
        assertThat(receiver.open(sender.sealBytes(unknownMessage))).isEqualTo(new TunnelMessage.Unknown(-1));
    }

    @Test
    void windowSurvivesTheLargestCounter() {
        ReplayWindow window = new ReplayWindow();
        window.record(Long.MAX_VALUE);
        assertThat(window.isFresh(Long.MAX_VALUE)).isFalse();
        assertThat(window.isFresh(Long.MAX_VALUE - 1)).isTrue();
        assertThat(window.isFresh(-1)).isFalse();
    }

    @Property(seed = "1", tries = 300)
    void windowAgreesWithAnUnboundedSet(@ForAll List<@IntRange(min = -12, max = 12) Integer> steps) {
        ReplayWindow window = new ReplayWindow();
        Set<Long> received = new HashSet<>();
        long highestCounter = -1;
        for (int step : steps) {
            long counter = highestCounter + step * (ReplayWindow.SIZE / 8L);
            boolean expected = counter >= 0 && counter > highestCounter - ReplayWindow.SIZE && received.add(counter);
            assertThat(window.isFresh(counter)).isEqualTo(expected);
            if (expected) {
                window.record(counter);
                highestCounter = Math.max(highestCounter, counter);
            }
        }
    }
}
