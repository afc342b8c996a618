package org.zinder.zircon.core.file;

import java.util.Arrays;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.zinder.zircon.core.model.Chunk;

/**
 * A systematic Reed-Solomon erasure code. At each byte offset, data shard i is the value at x = i of a polynomial of
 * degree below the code's dimension, and the parity shards are its next values. So computing parity and recovering data
 * are both Lagrange interpolation from as many known values as that dimension.
 */
final class ReedSolomon {
    private final int[] knownPoints;
    private final int[] targetPoints;
    /** For each target, the product of its differences from all known points. */
    private final int[] targetProducts;

    private final ShardSums sums;

    private ReedSolomon(int[] knownPoints, int[] targetPoints) {
        this.knownPoints = knownPoints;
        this.targetPoints = targetPoints;
        this.targetProducts = Arrays.stream(targetPoints)
                .map(point -> multiplyDifferences(point, knownPoints))
                .toArray();
        this.sums = new ShardSums(targetPoints.length);
    }

    /** An interpolation whose known points are the data indexes of {@code stripe}, and whose results are its parity. */
    static ReedSolomon createEncoder(Stripe stripe) {
        int dimension = stripe.codeDimension();
        return new ReedSolomon(
                IntStream.range(0, dimension).toArray(),
                IntStream.range(dimension, dimension + stripe.parityCount()).toArray());
    }

    /** Computes the data chunks at {@code missingIndexes} from {@code dataCount} chunks of the stripe, by index. */
    static List<Chunk> recoverChunks(Stripe stripe, SequencedMap<Integer, Chunk> chunks, int[] missingIndexes) {
        IntUnaryOperator toPoint =
                index -> index < stripe.dataCount() ? index : index - stripe.dataCount() + stripe.codeDimension();
        IntStream points = IntStream.concat(
                chunks.keySet().stream().mapToInt(toPoint::applyAsInt),
                IntStream.range(stripe.dataCount(), stripe.codeDimension()));
        ReedSolomon decoder = new ReedSolomon(points.toArray(), missingIndexes);
        chunks.forEach((index, chunk) -> decoder.addShard(toPoint.applyAsInt(index), chunk));
        return IntStream.range(0, missingIndexes.length)
                .mapToObj(decoder::getResult)
                .toList();
    }

    /** Sets the value at a known point. A point without this call has a shard of zeros. */
    void addShard(int point, Chunk shard) {
        int product = multiplyDifferences(point, knownPoints);
        int[] coefficients = new int[targetPoints.length];
        for (int index = 0; index < coefficients.length; index++) {
            int denominator = GaloisField.multiply(product, targetPoints[index] ^ point);
            coefficients[index] = GaloisField.multiply(targetProducts[index], GaloisField.invert(denominator));
        }
        sums.addShard(shard.getBytes(), coefficients);
    }

    Chunk getResult(int targetIndex) {
        return Chunk.of(sums.getSum(targetIndex));
    }

    private static int multiplyDifferences(int point, int[] otherPoints) {
        int product = 1;
        for (int other : otherPoints) {
            product = other == point ? product : GaloisField.multiply(product, point ^ other);
        }
        return product;
    }
}
