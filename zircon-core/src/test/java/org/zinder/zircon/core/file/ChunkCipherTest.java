package org.zinder.zircon.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.model.Chunk;

class ChunkCipherTest {
    private final ChunkCipher cipher = new ChunkCipher(new FileKey(1, 2, 3, 4));
    private final byte[] zeros = new byte[ChunkCipher.BLOCK_BYTES];

    @Test
    void unchangedBlockGivesTheSameChunk() {
        assertThat(cipher.encrypt(0, 7, zeros)).isEqualTo(cipher.encrypt(0, 7, zeros));
    }

    @Test
    void changedBlockOrPositionGetsAnotherKeystream() {
        byte[] changed = zeros.clone();
        changed[changed.length - 1] = 1;
        byte[] original = cipher.encrypt(0, 7, zeros).getBytes();
        for (Chunk other :
                List.of(cipher.encrypt(0, 7, changed), cipher.encrypt(0, 8, zeros), cipher.encrypt(1, 7, zeros))) {
            // Independent keystreams agree in 128 bytes on average, and a reused one in nearly all.
            assertThat(IntStream.range(0, original.length).filter(index -> original[index] == other.getBytes()[index]))
                    .hasSizeLessThan(256);
        }
    }

    @Test
    void chunkIsRefusedAtAnotherPositionOrWithAnotherKey() {
        Chunk chunk = cipher.encrypt(0, 7, zeros);
        assertThat(cipher.decrypt(0, 7, chunk)).isEqualTo(zeros);
        assertThatThrownBy(() -> cipher.decrypt(0, 8, chunk)).isInstanceOf(MalformedContentException.class);
        assertThatThrownBy(() -> cipher.decrypt(1, 7, chunk)).isInstanceOf(MalformedContentException.class);
        assertThatThrownBy(() -> new ChunkCipher(new FileKey(1, 2, 3, 5)).decrypt(0, 7, chunk))
                .isInstanceOf(MalformedContentException.class);
    }
}
