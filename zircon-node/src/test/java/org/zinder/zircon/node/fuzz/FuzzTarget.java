package org.zinder.zircon.node.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A parser and its invariants. {@code bin/fuzz} runs it under Jazzer, and {@code bin/test} on mutated seeds. */
public interface FuzzTarget {
    /** Valid inputs, from which mutation starts. */
    List<byte[]> createSeeds() throws Exception;

    /** Returns whether the parser accepted {@code input}. Any exception is a finding. */
    boolean checkInput(byte[] input) throws Exception;

    @Test
    default void seedsAreAcceptedAndTheirMutationsKeepTheInvariants() throws Exception {
        List<byte[]> seeds = createSeeds();
        for (int index = 0; index < seeds.size(); index++) {
            assertThat(checkInput(seeds.get(index)))
                    .as("seed %d is accepted", index)
                    .isTrue();
        }
        Random random = new Random(1);
        int refusedCount = 0;
        for (int trial = 0; trial < 500; trial++) {
            refusedCount += checkInput(mutateSeed(seeds.get(trial % seeds.size()), random)) ? 0 : 1;
        }
        assertThat(refusedCount).isPositive();
    }

    static List<byte[]> encodeTexts(String... texts) {
        return Stream.of(texts).map(text -> text.getBytes(UTF_8)).toList();
    }

    private static byte[] mutateSeed(byte[] seed, Random random) {
        byte[] input = Arrays.copyOf(seed, random.nextInt(4) == 0 ? random.nextInt(seed.length + 8) : seed.length);
        for (int count = random.nextInt(4); count > 0 && input.length > 0; count--) {
            // Headers lie at the start, so half of the changes go there.
            int index = random.nextInt(random.nextBoolean() ? input.length : Math.min(input.length, 48));
            input[index] = random.nextBoolean() ? (byte) random.nextInt() : seed[random.nextInt(seed.length)];
        }
        return input;
    }
}
