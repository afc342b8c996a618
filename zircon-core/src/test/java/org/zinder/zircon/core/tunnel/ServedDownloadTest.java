package org.zinder.zircon.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.KeyPath;
import org.zinder.zircon.core.model.KeySlot;
import org.zinder.zircon.core.model.Padding;

class ServedDownloadTest {
    private static final ChunkKey MASK = new ChunkKey(5, 6, 7, 8);
    private static final KeyPath ROOT = KeyPath.of(new ChunkKey(1, 2, 3, 4));

    private final ServedDownload download = new ServedDownload();

    @Test
    void slotsOfARootCountFromTheStartOfTheFile() {
        addPaths(ROOT, 19, 40);
        addPaths(ROOT, 65, 90);

        assertThat(download.estimateChunkCount()).isEqualTo(100);
        assertThat(download.estimateShare()).isEqualTo(0.04);
    }

    @Test
    void slotsOfTheFirstIndexBlockGiveTheLengthOfARange() {
        addPaths(ROOT.append(new KeySlot(3, MASK)), 500, 520, 540, 560, 580);
        addPaths(ROOT.append(new KeySlot(4, MASK)), 0, 900);

        assertThat(download.estimateChunkCount()).isEqualTo(97);
    }

    @Test
    void decoysAndPlainKeysAreIgnored() {
        addPaths(KeyPath.of(Padding.KEY), 1, 2);
        download.addPath(ROOT);

        assertThat(download.isEmpty()).isTrue();
    }

    private void addPaths(KeyPath parent, int... slotIndexes) {
        IntStream.of(slotIndexes).forEach(index -> download.addPath(parent.append(new KeySlot(index, MASK))));
    }
}
