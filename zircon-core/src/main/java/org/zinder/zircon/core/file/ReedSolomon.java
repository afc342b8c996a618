package org.zinder.zircon.core.file;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A systematic Reed-Solomon erasure code. At each byte offset, shard i is the value at x = i of the polynomial through
 * the data shards, so parity and recovery are both Lagrange interpolation.
 */
final class ReedSolomon {
    private ReedSolomon() {}

    static byte[] computeParity(List<byte[]> dataShards, int parityIndex) {
        return interpolate(
                IntStream.range(0, dataShards.size()).toArray(), dataShards, dataShards.size() + parityIndex);
    }

    /** Computes shard {@code targetIndex} from as many other shards as the stripe has data shards. */
    static byte[] interpolate(int[] shardIndexes, List<byte[]> shards, int targetIndex) {
        int[] coefficients = new int[shardIndexes.length];
        for (int term = 0; term < shardIndexes.length; term++) {
            int numerator = 1;
            int denominator = 1;
            for (int otherIndex : shardIndexes) {
                if (otherIndex != shardIndexes[term]) {
                    numerator = GaloisField.multiply(numerator, targetIndex ^ otherIndex);
                    denominator = GaloisField.multiply(denominator, shardIndexes[term] ^ otherIndex);
                }
            }
            coefficients[term] = GaloisField.multiply(numerator, GaloisField.invert(denominator));
        }
        return GaloisField.combine(coefficients, shards);
    }
}
