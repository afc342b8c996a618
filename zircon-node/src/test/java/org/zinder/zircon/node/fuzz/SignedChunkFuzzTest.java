package org.zinder.zircon.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.zinder.zircon.core.file.FileKey;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.SignedChunk;
import org.zinder.zircon.core.name.Edition;
import org.zinder.zircon.core.name.NameCipher;
import org.zinder.zircon.core.name.NameKey;
import org.zinder.zircon.core.name.NameRecord;
import org.zinder.zircon.core.name.Series.Kind;

/** No change of a signed chunk keeps it in its series. */
class SignedChunkFuzzTest implements FuzzTarget {
    private static final NameKey KEY = NameKey.generate(new Random(1));
    private static final NameRecord RECORD =
            new NameRecord(new Edition(300, new FileLink(new ChunkKey(1, 2, 3, 4), new FileKey(5, 6, 7, 0))), 9);
    private static final SignedChunk CHUNK = KEY.signRecord(Kind.EDITIONS, RECORD);
    private static final ChunkKey SERIES_KEY =
            new NameCipher(KEY.getLink()).getSeriesKey(Kind.EDITIONS.getSeries(RECORD));

    @Override
    public List<byte[]> createSeeds() {
        return List.of(CHUNK.getRecord(), Arrays.copyOf(CHUNK.getRecord(), 2 * SignedChunk.RECORD_BYTES));
    }

    @Override
    public boolean checkInput(byte[] input) {
        byte[] bytes = Arrays.copyOf(input, Chunk.SIZE_BYTES);
        Chunk chunk = Chunk.of(bytes);
        assertThat(chunk.getBytes()).isEqualTo(bytes);
        assertThat(chunk.matchesKey(SERIES_KEY)).isEqualTo(Arrays.equals(bytes, CHUNK.getBytes()));
        return SignedChunk.decode(input) != null;
    }
}
