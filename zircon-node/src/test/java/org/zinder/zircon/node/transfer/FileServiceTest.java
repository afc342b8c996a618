package org.zinder.zircon.node.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinder.zircon.core.file.ChunkCipher.BLOCK_BYTES;
import static org.zinder.zircon.node.transfer.Transfers.assertFailure;
import static org.zinder.zircon.node.transfer.Transfers.createContent;
import static org.zinder.zircon.node.transfer.Transfers.publishContent;
import static org.zinder.zircon.node.transfer.Transfers.readContent;
import static org.zinder.zircon.node.transfer.Transfers.readRange;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.file.ContentKind;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.MalformedContentException;
import org.zinder.zircon.core.file.Stripe;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.node.transfer.TransferException.Reason;

class FileServiceTest {
    private static final int DOCUMENT_BYTES = 7_000_000;

    private final MemoryChunkNetwork network = new MemoryChunkNetwork();
    private final FileService service = new FileService(network, 40 << 20);

    @AfterEach
    void assertNoSessionOutlivesItsRequests() {
        assertThat(network.getOpenSessionCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            ints = {
                0,
                1,
                31_744,
                31_745,
                BLOCK_BYTES,
                BLOCK_BYTES + 1,
                64 * BLOCK_BYTES,
                64 * BLOCK_BYTES + 1,
                933 * BLOCK_BYTES,
                933 * BLOCK_BYTES + 1,
                960 * BLOCK_BYTES,
                960 * BLOCK_BYTES + 1
            })
    void contentRoundTripsAtEveryBoundaryOfTheLayout(int sizeBytes) throws IOException {
        byte[] content = createContent(sizeBytes);
        FileLink link = publishContent(service, content);
        assertThat(Arrays.mismatch(readContent(service, link), content)).isEqualTo(-1);
        assertThat(network.getInsertedKeys()).endsWith(link.rootKey());
        assertThat(Set.copyOf(network.getInsertedKeys())).hasSameSizeAs(network.getInsertedKeys());
    }

    @Test
    void rangesMatchTheContentAndASeekFetchesOnlyRootIndexAndData() throws IOException {
        byte[] content = createContent(70_000_000);
        FileLink link = publishContent(service, content);
        try (Publication publication = service.open(link)) {
            readRange(publication, publication.getContent(), 50_000_000, 1);
            assertThat(network.getFetchCount()).isEqualTo(3);
            Random random = new Random(1);
            for (int count = 0; count < 30; count++) {
                int offset = random.nextInt(content.length);
                int length = Math.min(content.length - offset, random.nextInt(1 << random.nextInt(24)));
                byte[] range = readRange(publication, publication.getContent(), offset, length);
                assertThat(Arrays.mismatch(range, Arrays.copyOfRange(content, offset, offset + length)))
                        .isEqualTo(-1);
            }
        }
    }

    @Test
    void documentTakesTwoRoundsAndDoesNotWaitForItsSlowestChunks() throws IOException {
        byte[] content = createContent(DOCUMENT_BYTES);
        FileLink link = publishContent(service, content);
        List<ChunkKey> keys = network.getInsertedKeys();
        Set<ChunkKey> stalledKeys =
                Set.of(keys.get(0), keys.get(1), keys.get(2), keys.get(63), keys.get(70), keys.get(210));
        CompletableFuture<Void> allRequested = new CompletableFuture<>();
        network.setFetchHandler(key -> {
            if (network.getFetchCount() == keys.size()) {
                allRequested.complete(null);
            }
            if (stalledKeys.contains(key)) {
                return new CompletableFuture<>();
            }
            // No chunk but the root is answered until all have been requested.
            return key.equals(link.rootKey())
                    ? network.answerFetch(key)
                    : allRequested.thenCompose(_ -> network.answerFetch(key));
        });
        assertThat(readContent(service, link)).isEqualTo(content);
        assertThat(network.getFetchCount()).isEqualTo(1 + 214 + 14);
    }

    @Test
    void parityReplacesLostDataAndIndexChunks() throws IOException {
        byte[] content = createContent(40_000_000);
        FileLink link = publishContent(service, content);
        List<ChunkKey> keys = network.getInsertedKeys();
        int firstIndexChunk = 15 * Stripe.MAX_CHUNK_COUNT;
        IntStream.of(0, 1, 2, 3, 500, firstIndexChunk, 1200).forEach(index -> network.removeChunk(keys.get(index)));
        assertThat(Arrays.mismatch(readContent(service, link), content)).isEqualTo(-1);
        try (Publication publication = service.open(link)) {
            assertThat(readRange(publication, publication.getContent(), 5, 10))
                    .isEqualTo(Arrays.copyOfRange(content, 5, 15));
            HealthSummary summary = publication.check("", _ -> {});
            assertThat(summary.state()).isEqualTo(HealthState.RECOVERABLE);
            assertThat(summary.chunkCountByReplicaCount())
                    .isEqualTo(Map.of(0, 7L, MemoryChunkNetwork.REPLICA_COUNT, keys.size() - 7L));
        }
        network.removeChunk(keys.get(4));
        assertFailure(Reason.NOT_FOUND, () -> readContent(service, link));
    }

    @Test
    void outageIsRetryLaterAndAnAbsentRootIsNotFound() throws IOException {
        FileLink link = publishContent(service, createContent(100_000));
        try (Publication publication = service.open(link)) {
            network.setAvailable(false);
            assertFailure(Reason.RETRY_LATER, () -> readRange(publication, publication.getContent(), 0, 10));
            assertThat(publication.check("", _ -> {}).state()).isEqualTo(HealthState.UNKNOWN);
        }
        assertFailure(Reason.RETRY_LATER, () -> service.open(link));
        network.setAvailable(true);
        network.removeChunk(link.rootKey());
        assertFailure(Reason.NOT_FOUND, () -> service.open(link));
    }

    @Test
    void rootIsSharedOnlyWhileARequestIsOpen() throws IOException {
        FileLink link = publishContent(service, createContent(10));
        try (Publication _ = service.open(link)) {
            readContent(service, link);
            assertThat(network.getFetchCount()).isOne();
        }
        readContent(service, link);
        assertThat(network.getFetchCount()).isEqualTo(2);
    }

    @Test
    void pausedReadersStayWithinTheBudgetAndLeaveSpaceForNewOnes() throws IOException {
        try (Publication publication = service.open(publishContent(service, createContent(16_000_000)))) {
            for (int round = 0; round < 2; round++) {
                List<InputStream> streams = new ArrayList<>();
                List<Integer> stripeCounts = new ArrayList<>();
                while (streams.size() < 7) {
                    int previousCount = network.getFetchCount();
                    streams.add(publication.openRange(publication.getContent(), 0, publication.getSizeBytes()));
                    assertThat(streams.getLast().read()).isNotNegative();
                    stripeCounts.add(Math.round((network.getFetchCount() - previousCount) / 64f));
                }
                assertThat(stripeCounts).containsExactly(8, 4, 2, 1, 1, 1, 1);
                for (InputStream stream : streams) {
                    stream.close();
                }
            }
        }
    }

    @Test
    void manifestThatRepeatsOneChunkIsRefusedAtItsSecondUse() throws IOException {
        FileLink link = Transfers.addRepeatingRoot(network, ContentKind.FILE);

        assertThatThrownBy(() -> readContent(service, link)).isInstanceOf(MalformedContentException.class);
        assertThat(network.getFetchCount()).isLessThan(400);
    }
}
