package org.zinder.zircon.core.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.client.InsertResult;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

class StripeWindowTest {
    private static final int SIZE = Stripe.MAX_CHUNK_COUNT;

    private final ManualSession session = new ManualSession();
    private final StripeWindow window = new StripeWindow(session);
    private final List<StripeFetch.State> results = new ArrayList<>();

    @Test
    void documentQueuesParityAfterAllDataAndCompletesWithAnySufficientSubset() {
        window.fetchAll(createStripes(2), results::add);
        assertThat(List.copyOf(session.pending.keySet()).subList(128, 136))
                .containsExactly(64, 65, 66, 67, 132, 133, 134, 135);
        deliverChunks(4, SIZE);
        deliverChunks(SIZE, SIZE + 63);
        assertThat(results).isEmpty();
        deliverChunks(SIZE + 66, SIZE + 67);
        assertThat(results).containsExactly(StripeFetch.State.COMPLETE);
        assertThat(session.pending).isEmpty();
    }

    @Test
    void midTransferRequestsParityOnlyForAnOvertakenStripe() {
        createStripes(3).forEach(stripe -> window.addStripe(stripe, 0, 64, ChunkSession.Urgency.BULK, () -> {}));
        deliverChunks(1, 64);
        deliverChunks(SIZE, SIZE + 64);
        assertThat(session.requestCount).isEqualTo(3 * 64);
        deliverChunks(2 * SIZE, 2 * SIZE + 64);
        assertThat(session.pending).containsOnlyKeys(0, 64, 65, 66, 67);
    }

    @Test
    void longTransferReadsAheadOnlyAfterItsFirstMegabyte() {
        StripeWindow videoWindow = new StripeWindow(session, 10_000);
        List<Stripe> stripes = createStripes(2);
        videoWindow.addStripe(stripes.get(0), 54, 64, ChunkSession.Urgency.BULK, () -> {});
        assertThat(videoWindow.hasCapacity()).isTrue();
        videoWindow.addStripe(stripes.get(1), 0, 64, ChunkSession.Urgency.BULK, () -> {});
        deliverChunks(SIZE + 4, 2 * SIZE);
        assertThat(videoWindow.hasCapacity()).isFalse();
        deliverChunks(54, 64);
        assertThat(videoWindow.hasCapacity()).isTrue();
    }

    @Test
    void shortRangeFetchesTheRestOfItsStripeOnlyAfterALoss() {
        window.addStripe(createStripes(1).getFirst(), 10, 12, ChunkSession.Urgency.BULK, () -> {});
        window.markEnd();
        assertThat(session.pending).containsOnlyKeys(10, 11);
        session.answerFetch(10, FetchResult.NOT_FOUND);
        deliverChunks(0, 10);
        deliverChunks(11, 65);
        assertThat(window.getFirst().getState()).isEqualTo(StripeFetch.State.COMPLETE);
    }

    @Test
    void stripeIsNotFoundWhenMoreChunksAreAbsentThanParityReplaces() {
        window.fetchAll(createStripes(1), results::add);
        IntStream.range(0, 4).forEach(index -> session.answerFetch(index, FetchResult.NOT_FOUND));
        assertThat(results).isEmpty();
        session.answerFetch(4, FetchResult.NOT_FOUND);
        assertThat(results).containsExactly(StripeFetch.State.NOT_FOUND);
    }

    @Test
    void timeoutsNeverCountTowardNotFound() {
        window.fetchAll(createStripes(1), results::add);
        IntStream.range(0, StripeFetch.MAX_ATTEMPTS).forEach(_ -> session.answerFetch(4, FetchResult.RETRY_LATER));
        IntStream.range(0, 4).forEach(index -> session.answerFetch(index, FetchResult.NOT_FOUND));
        assertThat(results).containsExactly(StripeFetch.State.RETRY_LATER);
    }

    private void deliverChunks(int fromIndex, int toIndex) {
        for (int index = fromIndex; index < toIndex; index++) {
            session.answerFetch(index, new FetchResult.Found(new ChunkWithoutBytes(new ChunkKey(index, 0, 0, 0))));
        }
    }

    private static List<Stripe> createStripes(int stripeCount) {
        return Stripe.split(
                IntStream.range(0, stripeCount * SIZE)
                        .mapToObj(index -> new ChunkKey(index, 0, 0, 0))
                        .toList(),
                stripeCount * Stripe.MAX_DATA_COUNT);
    }

    private record ChunkWithoutBytes(ChunkKey getKey) implements Chunk {
        @Override
        public byte[] getBytes() {
            throw new AssertionError("the request logic must not read bytes");
        }
    }

    private static final class ManualSession implements ChunkSession {
        final Map<Integer, Consumer<FetchResult>> pending = new LinkedHashMap<>();
        int requestCount;

        void answerFetch(int index, FetchResult result) {
            pending.remove(index).accept(result);
        }

        @Override
        public Cancellable fetch(ChunkKey key, Urgency urgency, Consumer<FetchResult> callback) {
            requestCount++;
            pending.put((int) key.word0(), callback);
            return () -> pending.remove((int) key.word0(), callback);
        }

        @Override
        public Cancellable insert(Chunk chunk, Consumer<InsertResult> callback) {
            throw new AssertionError("unexpected insert");
        }

        @Override
        public Cancellable countReplicas(ChunkKey key, Consumer<OptionalInt> callback) {
            throw new AssertionError("unexpected count");
        }

        @Override
        public void close() {}
    }
}
