package org.zinder.zircon.core.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.zinder.zircon.core.model.Chunk;

class ReedSolomonTest {
    @Property(seed = "1", tries = 40)
    void anyDataCountChunksRecoverTheData(
            @ForAll FileFormat format, @ForAll @IntRange(min = 1, max = 216) int maxDataCount, @ForAll long seed) {
        Random random = new Random(seed);
        Stripe stripe = format.getStripe(0, 0, (int) format.padBlockCount(Math.min(maxDataCount, format.maxDataCount)));
        ReedSolomon encoder = ReedSolomon.createEncoder(stripe);
        List<Chunk> chunks = new ArrayList<>();
        for (int index = 0; index < stripe.dataCount(); index++) {
            byte[] bytes = new byte[Chunk.SIZE_BYTES];
            random.nextBytes(bytes);
            chunks.add(Chunk.of(bytes));
            encoder.addShard(index, chunks.getLast());
        }
        IntStream.range(0, stripe.parityCount()).mapToObj(encoder::getResult).forEach(chunks::add);
        List<Integer> indexes =
                new ArrayList<>(IntStream.range(0, chunks.size()).boxed().toList());
        Collections.shuffle(indexes, random);
        SequencedMap<Integer, Chunk> kept = new LinkedHashMap<>();
        indexes.subList(0, stripe.dataCount()).forEach(index -> kept.put(index, chunks.get(index)));
        int[] missingIndexes = IntStream.range(0, stripe.dataCount())
                .filter(index -> !kept.containsKey(index))
                .toArray();

        assertThat(ReedSolomon.recoverChunks(stripe, kept, missingIndexes))
                .isEqualTo(Arrays.stream(missingIndexes).mapToObj(chunks::get).toList());
        assertThat(Set.copyOf(chunks)).hasSameSizeAs(chunks);
    }
}
