package org.zinder.zircon.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.node.http.TestServer.assertProblem;
import static org.zinder.zircon.node.http.TestServer.createBytes;
import static org.zinder.zircon.node.http.TestServer.parseJson;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.Chunk;

@Timeout(120)
class ChunkEndpointsTest {
    @AutoClose
    private final TestServer server = new TestServer();

    ChunkEndpointsTest() throws IOException {}

    private static final String ABSENT_CHUNK = "/v1/chunks/" + "ab".repeat(32);

    @Test
    void insertedChunkIsFetchedByItsHash() throws Exception {
        byte[] bytes = createBytes(Chunk.SIZE_BYTES);
        var inserted = server.send("PUT", "/v1/chunks", bytes);
        assertThat(inserted.statusCode()).isEqualTo(201);
        String key = parseJson(inserted).get("key").asString();
        assertThat(key).isEqualTo(Chunk.of(bytes).getKey().toHex());
        assertThat(server.get("/v1/chunks/" + key).body()).isEqualTo(bytes);
    }

    @ParameterizedTest
    @CsvSource({"0, 400", "32767, 400", "32769, 413", "5000000, 413"})
    void bodyOfAnotherSizeIsRefused(int sizeBytes, int expectedStatus) throws Exception {
        assertProblem(server.send("PUT", "/v1/chunks", createBytes(sizeBytes)), expectedStatus);
        assertThat(server.network.getInsertedKeys()).isEmpty();
    }

    @Test
    void absentMalformedAndUnavailableKeysGetDistinctStatuses() throws Exception {
        assertProblem(server.get(ABSENT_CHUNK), 404);
        assertProblem(server.get("/v1/chunks/" + "zz".repeat(32)), 400);
        server.network.setAvailable(false);
        assertProblem(server.get(ABSENT_CHUNK), 503);
        assertProblem(server.send("PUT", "/v1/chunks", createBytes(Chunk.SIZE_BYTES)), 503);
    }

    @Test
    void nodeWithoutPublisherInviteRefusesInserts() throws Exception {
        server.network.setPublisher(false);
        assertProblem(server.send("PUT", "/v1/chunks", createBytes(Chunk.SIZE_BYTES)), 403);
        assertProblem(server.send("POST", "/v1/files?name=a", createBytes(10)), 403);
    }

    @Test
    void fetchThatNeverCompletesGetsRetryLaterAndIsCancelled() throws Exception {
        var fetch = new CompletableFuture<FetchResult>();
        server.network.setFetchHandler(_ -> fetch);
        assertProblem(server.get(ABSENT_CHUNK), 503);
        assertThat(fetch).isCancelled();
    }
}
