package org.zinder.zircon.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Map;
import org.junit.jupiter.api.Test;

class LoadMixTest {
    private static final double PEAK_FETCHES_PER_SECOND = 4_000;

    @Test
    void archiveMixIsMostlyDocuments() {
        assertRates(
                LoadMix.ARCHIVE,
                Map.of(
                        RequestKind.CHUNK, 400.0,
                        RequestKind.ABSENT_KEY, 10.0,
                        RequestKind.DOCUMENT, 13.76,
                        RequestKind.VIDEO, 0.0437,
                        RequestKind.SEEK, 1.25,
                        RequestKind.CHUNK_INSERT, 2.0));
    }

    @Test
    void benchMixIsMostlyPopularChunks() {
        assertRates(
                LoadMix.BENCH,
                Map.of(
                        RequestKind.CHUNK, 160.0,
                        RequestKind.POPULAR_CHUNK, 3040.0,
                        RequestKind.DOCUMENT, 3.74,
                        RequestKind.CHUNK_INSERT, 6.0));
    }

    @Test
    void documentsMixHasThreeChunksForEachDocument() {
        assertRates(LoadMix.DOCUMENTS, Map.of(RequestKind.CHUNK, 55.3, RequestKind.DOCUMENT, 18.43));
    }

    private static void assertRates(LoadMix mix, Map<RequestKind, Double> expectedRates) {
        Map<RequestKind, Double> rates = mix.computeRates(PEAK_FETCHES_PER_SECOND);

        assertThat(rates).containsOnlyKeys(expectedRates.keySet());
        expectedRates.forEach((kind, rate) -> assertThat(rates.get(kind)).isCloseTo(rate, withinPercentage(0.2)));
    }
}
