package org.zinder.zircon.core.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ReedSolomonTest {
    @Property(seed = "1", tries = 150)
    void anyDataCountShardsRecoverAllOthers(@ForAll @IntRange(min = 2, max = 64) int dataCount, @ForAll long seed) {
        Random random = new Random(seed);
        List<byte[]> shards = new ArrayList<>();
        for (int index = 0; index < dataCount; index++) {
            shards.add(new byte[100]);
            random.nextBytes(shards.getLast());
        }
        for (int index = 0; index < Stripe.getParityCount(dataCount); index++) {
            shards.add(ReedSolomon.computeParity(shards.subList(0, dataCount), index));
        }
        List<Integer> indexes =
                new ArrayList<>(IntStream.range(0, shards.size()).boxed().toList());
        Collections.shuffle(indexes, random);
        List<Integer> kept = indexes.subList(0, dataCount);
        for (int lostIndex : indexes.subList(dataCount, indexes.size())) {
            assertThat(ReedSolomon.interpolate(
                            kept.stream().mapToInt(Integer::intValue).toArray(),
                            kept.stream().map(shards::get).toList(),
                            lostIndex))
                    .isEqualTo(shards.get(lostIndex));
        }
    }
}
