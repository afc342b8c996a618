package org.zinder.zircon.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.node.http.TestServer.API_TOKEN;
import static org.zinder.zircon.node.http.TestServer.NO_BODY;
import static org.zinder.zircon.node.http.TestServer.assertProblem;
import static org.zinder.zircon.node.http.TestServer.getHeader;
import static org.zinder.zircon.node.http.TestServer.parseJson;

import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.name.Edition;
import org.zinder.zircon.core.name.NameKey;
import org.zinder.zircon.core.name.NameRecord;
import org.zinder.zircon.core.name.Series.Kind;
import org.zinder.zircon.node.identity.NameKeyFile;
import tools.jackson.databind.JsonNode;

class NameEndpointsTest {
    static void publishEdition(TestServer server, JsonNode name, String text) throws Exception {
        String id = server.publishFile("a.txt", text.getBytes(UTF_8));
        Map<String, String> body = Map.of("key", name.get("key").asString(), "editionLink", id);
        assertThat(server.postJson(API_TOKEN, "/v1/editions", body).statusCode())
                .isEqualTo(201);
    }

    @Test
    void interleavedDownloadsOfANameNeverMixEditions() throws Exception {
        try (TestServer server = new TestServer()) {
            JsonNode name = parseJson(server.send("POST", "/v1/names", NO_BODY));
            String path =
                    "/v1/files/" + FileLink.parse(name.get("link").asString()).getId();
            for (String content : List.of("first", "second")) {
                publishEdition(server, name, content);
                server.get(path, "Range", "bytes=0-1");
            }

            assertThat(server.get(path, "Range", "bytes=2-").body())
                    .asString(UTF_8)
                    .as("the remainder of the first download")
                    .isNotEqualTo("cond");
        }
    }

    @Test
    void ticketsAndEntityTagsNeverMixTwoEditions() throws Exception {
        try (TestServer server = new TestServer()) {
            JsonNode name = parseJson(server.send("POST", "/v1/names", NO_BODY));
            String id = FileLink.parse(name.get("link").asString()).getId();
            publishEdition(server, name, "first");
            String firstTag = getHeader(server.get("/v1/files/" + id), "etag");
            String ticketUrl = parseJson(server.postJson(API_TOKEN, "/v1/tickets", Map.of("link", id)))
                    .get("url")
                    .asString();

            publishEdition(server, name, "second");

            assertProblem(server.get("/v1/files/" + id, "Range", "bytes=2-"), 428);
            assertThat(server.get(ticketUrl).body()).asString(UTF_8).isEqualTo("first");
            assertThat(server.get("/v1/files/" + id, "Range", "bytes=2-", "If-Range", firstTag)
                            .body())
                    .asString(UTF_8)
                    .isEqualTo("second");
            for (String range : List.of("bytes=2-99", "bytes=-2", "bytes=0-")) {
                assertThat(server.get("/v1/files/" + id, "Range", range).statusCode())
                        .isEqualTo(206);
            }
        }
    }

    @Test
    void linkWithAPathGets400AndPublishesNothing() throws Exception {
        NameKey key = NameKey.generate(new Random(1));
        String keyText = NameKeyFile.toText(key);
        String namePath = "/v1/names/" + key.getLink().getId();
        try (TestServer server = new TestServer()) {
            String id = server.publishDirectory("private/a.txt", "public/b.txt");
            for (Map<String, String> body : List.of(
                    Map.of("key", keyText, "editionLink", id + "/public"),
                    Map.of("key", keyText, "editionLink", id + "／public"),
                    Map.of("key", keyText, "editionLink", id, "previous", id + "/public"))) {
                assertProblem(server.postJson(API_TOKEN, "/v1/editions", body), 400);
            }
            assertProblem(server.get(namePath), 404);
            assertProblem(server.get(namePath + "/public"), 400);
            assertProblem(server.get("/v1/roots/" + id + "/public"), 400);
            assertThat(server.postJson(API_TOKEN, "/v1/editions", Map.of("key", keyText, "editionLink", id + "/"))
                            .statusCode())
                    .isEqualTo(201);
        }
    }

    @Test
    void malformedRequestsGet400() throws Exception {
        NameKey key = NameKey.generate(new Random(1));
        try (TestServer server = new TestServer()) {
            String id = server.publishFile("a.txt", NO_BODY);
            assertProblem(server.postJson(API_TOKEN, "/v1/editions", Map.of("editionLink", id)), 400);
            assertProblem(server.postJson(API_TOKEN, "/v1/editions", Map.of("key", "x", "editionLink", id)), 400);
            for (Map.Entry<String, String> base : Map.of("", "1", id, "0").entrySet()) {
                Map<String, String> body = Map.of(
                        "key",
                        NameKeyFile.toText(key),
                        "editionLink",
                        id,
                        "previous",
                        base.getKey(),
                        "previousEdition",
                        base.getValue());
                assertProblem(server.postJson(API_TOKEN, "/v1/editions", body), 400);
            }
            assertProblem(server.get("/v1/names/x"), 400);
            assertProblem(server.get("/v1/names/" + id), 400);

            // The chunk endpoints promise that a key is the hash of the body.
            Chunk record = key.signRecord(Kind.EDITIONS, new NameRecord(new Edition(1, FileLink.parse(id)), 0));
            assertProblem(server.send("PUT", "/v1/chunks", record.getBytes()), 400);
            server.network.addChunk(record);
            assertProblem(server.get("/v1/chunks/" + record.getKey().toHex()), 400);
        }
    }

    @Test
    @ExpectedToFail(
            value = "a bounded range without a validator does not identify its download",
            withExceptions = AssertionError.class)
    void joinedBoundedRangesOfANameNeverMixEditions() throws Exception {
        try (TestServer server = new TestServer()) {
            JsonNode name = parseJson(server.send("POST", "/v1/names", NO_BODY));
            publishEdition(server, name, "first");
            String start = new String(
                    server.get(getFilePath(name), "Range", "bytes=0-1").body(), UTF_8);
            publishEdition(server, name, "second");
            String remainder = new String(
                    server.get(getFilePath(name), "Range", "bytes=2-99").body(), UTF_8);

            assertThat(start + remainder).isNotEqualTo("ficond");
        }
    }

    @Test
    void statusOfAResumeDoesNotRevealAnEarlierDownload() throws Exception {
        try (TestServer server = new TestServer()) {
            JsonNode name = parseJson(server.send("POST", "/v1/names", NO_BODY));
            publishEdition(server, name, "first");
            assertProblem(server.get(getFilePath(name), "Range", "bytes=2-"), 428);

            assertThat(server.get(getFilePath(name)).body()).asString(UTF_8).isEqualTo("first");

            assertProblem(server.get(getFilePath(name), "Range", "bytes=2-"), 428);
        }
    }

    @Test
    void playerSeeksInTheEditionThatItOpened() throws Exception {
        try (TestServer server = new TestServer()) {
            JsonNode name = parseJson(server.send("POST", "/v1/names", NO_BODY));
            String id = server.publishDirectory("films/é #1+?%.mp4");
            server.postJson(
                    API_TOKEN, "/v1/editions", Map.of("key", name.get("key").asString(), "editionLink", id));
            var redirect = server.get(
                    getFilePath(name) + "/films/%C3%A9%20%231%2B%3F%25.mp4", "Range", "bytes=0-", "Icy-MetaData", "1");
            assertThat(redirect.statusCode()).isEqualTo(307);
            assertThat(getHeader(redirect, "cache-control")).isEqualTo("no-store");
            assertThat(getHeader(redirect, "expires")).contains("2100");

            publishEdition(server, name, "second");

            assertThat(server.get(getHeader(redirect, "location"), "Range", "bytes=6-", "Icy-MetaData", "1")
                            .body())
                    .asString(UTF_8)
                    .isEqualTo("é #1+?%.mp4");
        }
    }

    private static String getFilePath(JsonNode name) {
        return "/v1/files/" + FileLink.parse(name.get("link").asString()).getId();
    }
}
