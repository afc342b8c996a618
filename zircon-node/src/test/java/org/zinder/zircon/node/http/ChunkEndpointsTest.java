package org.zinder.zircon.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinder.zircon.node.http.TestServer.API_TOKEN;
import static org.zinder.zircon.node.http.TestServer.NO_BODY;
import static org.zinder.zircon.node.http.TestServer.assertProblem;
import static org.zinder.zircon.node.http.TestServer.createBytes;
import static org.zinder.zircon.node.http.TestServer.getHeader;
import static org.zinder.zircon.node.http.TestServer.parseJson;
import static org.zinder.zircon.node.http.TestServer.readStatusLine;
import static org.zinder.zircon.node.http.TestServer.readToEnd;

import java.io.IOException;
import java.net.BindException;
import java.net.Socket;
import java.net.URI;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;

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
