package org.zinder.zircon.core.file;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import org.zinder.zircon.core.model.Chunk;

/**
 * Several linear combinations over GF(256) of the same shards, which are added one at a time. Each shard's multiples by
 * all low and all high half-bytes are tabulated, so every term of a sum costs one XOR loop. The JIT compiler vectorizes
 * those, unlike a table lookup per byte ({@code journal/file-format-2.md}).
 */
final class ShardSums {
    /** The multiples of one slice take 128 KiB, which stays in the processor's cache. */
    private static final int SLICE_WORD_COUNT = 512;

    private static final int SLICE_COUNT = Chunk.SIZE_BYTES / Long.BYTES / SLICE_WORD_COUNT;
    private static final int HALF_BYTE_VALUES = 16;
    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

    private final long[][] lowMultiples = new long[HALF_BYTE_VALUES][SLICE_WORD_COUNT];
    private final long[][] highMultiples = new long[HALF_BYTE_VALUES][SLICE_WORD_COUNT];
    private final long[][][] sumsBySlice;

    ShardSums(int sumCount) {
        sumsBySlice = new long[SLICE_COUNT][sumCount][SLICE_WORD_COUNT];
    }

    /** Adds {@code coefficients[i] * shard} to each sum {@code i}. */
    void addShard(byte[] shard, int[] coefficients) {
        LongBuffer words = wrapWords(shard);
        for (long[][] sums : sumsBySlice) {
            words.get(lowMultiples[1]);
            fillMultiples(lowMultiples);
            multiplyByTwo(highMultiples[1], lowMultiples[HALF_BYTE_VALUES / 2]);
            fillMultiples(highMultiples);
            for (int index = 0; index < sums.length; index++) {
                int coefficient = coefficients[index];
                addVectors(
                        sums[index],
                        lowMultiples[coefficient % HALF_BYTE_VALUES],
                        highMultiples[coefficient / HALF_BYTE_VALUES]);
            }
        }
    }

    byte[] getSum(int index) {
        byte[] sum = new byte[Chunk.SIZE_BYTES];
        LongBuffer words = wrapWords(sum);
        for (long[][] sums : sumsBySlice) {
            words.put(sums[index]);
        }
        return sum;
    }

    private static LongBuffer wrapWords(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()).asLongBuffer();
    }

    /** Computes the multiples 2 to 15 from multiple 1. */
    private static void fillMultiples(long[][] multiples) {
        for (int power = 2; power < HALF_BYTE_VALUES; power *= 2) {
            multiplyByTwo(multiples[power], multiples[power / 2]);
            for (int rest = 1; rest < power; rest++) {
                assignSum(multiples[power + rest], multiples[power], multiples[rest]);
            }
        }
    }

    /** Reduces by x^4 + x^3 + x^2 + 1, the low bits of {@link GaloisField#POLYNOMIAL}, in each byte of a word. */
    private static void multiplyByTwo(long[] target, long[] source) {
        for (int index = 0; index < SLICE_WORD_COUNT; index++) {
            long carries = source[index] & HIGH_BITS;
            target[index] = ((source[index] ^ carries) << 1)
                    ^ (carries >>> 3)
                    ^ (carries >>> 4)
                    ^ (carries >>> 5)
                    ^ (carries >>> 7);
        }
    }

    private static void assignSum(long[] target, long[] left, long[] right) {
        for (int index = 0; index < SLICE_WORD_COUNT; index++) {
            target[index] = left[index] ^ right[index];
        }
    }

    private static void addVectors(long[] target, long[] left, long[] right) {
        for (int index = 0; index < SLICE_WORD_COUNT; index++) {
            target[index] ^= left[index] ^ right[index];
        }
    }
}
