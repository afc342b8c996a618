package org.zinder.zircon.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinder.zircon.node.http.TestServer.API_TOKEN;
import static org.zinder.zircon.node.http.TestServer.NO_BODY;
import static org.zinder.zircon.node.http.TestServer.assertProblem;
import static org.zinder.zircon.node.http.TestServer.getHeader;
import static org.zinder.zircon.node.http.TestServer.readStatusLine;
import static org.zinder.zircon.node.http.TestServer.readToEnd;

import java.io.IOException;
import java.net.BindException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HttpProtocolTest {
    @AutoClose
    private final TestServer server = new TestServer();

    HttpProtocolTest() throws IOException {}

    @Test
    void continueIsSentOnlyWhenTheBodyWillBeRead() throws Exception {
        String[] headers = {"Expect: 100-continue", "Content-Length: 2", "Connection: close"};
        try (Socket socket = server.startRawRequest("POST /v1/files?name=a", headers)) {
            assertThat(readStatusLine(socket)).isEqualTo("HTTP/1.1 100");
            socket.getOutputStream().write(new byte[2]);
            assertThat(readToEnd(socket)).contains("HTTP/1.1 201");
        }
        server.network.setPublisher(false);
        try (Socket socket = server.startRawRequest("POST /v1/files?name=a", headers)) {
            assertThat(readStatusLine(socket)).isEqualTo("HTTP/1.1 403");
        }
    }

    @Test
    void truncatedUploadIsNotPublished() throws Exception {
        try (Socket socket =
                server.startRawRequest("POST /v1/files?name=a", "Content-Length: 100", "Expect: 100-continue")) {
            assertThat(readStatusLine(socket)).isEqualTo("HTTP/1.1 100");
            socket.getOutputStream().write(new byte[99]);
        }
        while (server.network.getOpenSessionCount() > 0) {
            Thread.sleep(10);
        }
        assertThat(server.network.getInsertedKeys()).isEmpty();
    }

    @Test
    void uploadWithMalformedChunkedFramingIsNotPublished() throws Exception {
        try (Socket socket = server.startRawRequest("POST /v1/files?name=a", "Transfer-Encoding: chunked")) {
            socket.getOutputStream().write("2\r\nab\r\nxyz\r\n".getBytes(UTF_8));
            assertThat(readStatusLine(socket)).isEqualTo("HTTP/1.1 400");
        }
        assertThat(server.network.getInsertedKeys()).isEmpty();
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws Exception {
        String headers = " HTTP/1.1\r\nHost: localhost\r\nAuthorization: bearer " + API_TOKEN + "\r\n";
        String requests = "HEAD /metrics" + headers + "\r\nGET /v1/status" + headers + "\r\nGET /metrics" + headers
                + "Connection: close\r\n\r\n";
        try (Socket socket = server.sendRawText(requests)) {
            assertThat(readToEnd(socket))
                    .containsOnlyOnce("zircon_ready 1")
                    .containsSubsequence("text/plain", "{\"ready\":true}", "zircon_ready 1");
        }
    }

    @Test
    void http10GetsOnlyResponsesWithALength() throws Exception {
        String id = server.publishDirectory("a.txt");
        for (Map.Entry<String, Integer> expected :
                Map.of("", 505, "/a.txt", 200).entrySet()) {
            try (Socket socket = server.sendRawText("GET /v1/files/" + id + expected.getKey()
                    + " HTTP/1.0\r\nHost: localhost\r\nAuthorization: Bearer " + API_TOKEN + "\r\n\r\n")) {
                assertThat(readStatusLine(socket)).isEqualTo("HTTP/1.1 " + expected.getValue());
            }
        }
    }

    @Test
    void malformedOrOversizedRequestGetsBadRequest() throws Exception {
        for (String requestLine : List.of("GET /v1/files/%zz", "GET /" + "a".repeat(20_000), "NONSENSE")) {
            try (Socket socket = server.startRawRequest(requestLine)) {
                assertThat(readStatusLine(socket)).isEqualTo("HTTP/1.1 400");
            }
        }
    }

    @Test
    void unknownPathOrMethodIsNamed() throws Exception {
        assertProblem(server.get("/v2/status"), 404);
        var response = server.send("DELETE", "/v1/status", NO_BODY);
        assertProblem(response, 405);
        assertThat(getHeader(response, "allow")).isEqualTo("GET, HEAD");
    }

    @Test
    void portInUseFailsTheStart() {
        assertThatThrownBy(() -> ApiServer.start(server.getAddress(), API_TOKEN, server.network, Map::of, () -> ""))
                .isInstanceOf(BindException.class);
    }
}
