package org.zinder.zircon.core.file;

import java.util.List;

/** Arithmetic in GF(256) modulo x^8 + x^4 + x^3 + x^2 + 1. Addition is XOR. */
final class GaloisField {
    private static final int POLYNOMIAL = 0x11d;
    private static final int GROUP_ORDER = 255;
    private static final int[] POWERS = new int[GROUP_ORDER];
    private static final int[] LOGARITHMS = new int[GROUP_ORDER + 1];

    static {
        int value = 1;
        for (int exponent = 0; exponent < GROUP_ORDER; exponent++) {
            POWERS[exponent] = value;
            LOGARITHMS[value] = exponent;
            value = value < 0x80 ? value << 1 : (value << 1) ^ POLYNOMIAL;
        }
    }

    private GaloisField() {}

    static int multiply(int left, int right) {
        return left == 0 || right == 0 ? 0 : POWERS[(LOGARITHMS[left] + LOGARITHMS[right]) % GROUP_ORDER];
    }

    static int invert(int value) {
        return POWERS[(GROUP_ORDER - LOGARITHMS[value]) % GROUP_ORDER];
    }

    /**
     * The sum of {@code coefficients[i] * vectors[i]}. Horner's rule over the bits of the coefficients leaves only XOR
     * loops, which the JIT compiler vectorizes, unlike a table lookup per byte ({@code journal/file-format.md}).
     */
    static byte[] combine(int[] coefficients, List<byte[]> vectors) {
        byte[] sum = new byte[vectors.getFirst().length];
        for (int bit = Byte.SIZE - 1; bit >= 0; bit--) {
            multiplyByTwo(sum);
            for (int index = 0; index < coefficients.length; index++) {
                if ((coefficients[index] >> bit & 1) != 0) {
                    addVector(sum, vectors.get(index));
                }
            }
        }
        return sum;
    }

    private static void multiplyByTwo(byte[] vector) {
        for (int index = 0; index < vector.length; index++) {
            vector[index] = (byte) ((vector[index] << 1) ^ ((vector[index] >> 7) & POLYNOMIAL));
        }
    }

    private static void addVector(byte[] sum, byte[] vector) {
        for (int index = 0; index < sum.length; index++) {
            sum[index] ^= vector[index];
        }
    }
}
