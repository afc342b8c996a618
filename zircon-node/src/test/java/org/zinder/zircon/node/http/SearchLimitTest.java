package org.zinder.zircon.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinder.zircon.core.collection.CollectionRoot;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.LinkTarget;
import org.zinder.zircon.core.file.Metadata;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.node.client.DirectoryClient;
import org.zinder.zircon.node.client.ProgressListener;
import org.zinder.zircon.node.client.ZirconClient;
import org.zinder.zircon.node.collection.CollectionPublisher;
import org.zinder.zircon.node.collection.CollectionUpdate;
import org.zinder.zircon.node.config.ApiEndpoint;

@Timeout(120)
class SearchLimitTest {
    @Test
    void scansOfAnOlderEditionDelayNoOtherSearch(@TempDir Path stateDirectory) throws Exception {
        List<Socket> scans = new ArrayList<>();
        try (TestServer server = new TestServer()) {
            ZirconClient client =
                    new ZirconClient(new ApiEndpoint(URI.create(server.getOrigin()), TestServer.API_TOKEN));
            FileLink edition = new CollectionPublisher(client, stateDirectory, ProgressListener.NONE)
                    .publishEdition(
                            null,
                            new CollectionUpdate()
                                    .addLink("", LinkTarget.parse(server.publishFile("12.txt", new byte[1]))))
                    .link();
            List<ChunkKey> stalledKeys = server.network.getInsertedKeys();
            String olderId = publishWithoutTermVersion(client, edition).getId();
            String otherId = server.publishDirectory("12.txt");
            CompletableFuture<Void> stallStart = new CompletableFuture<>();
            CompletableFuture<Void> stallEnd = new CompletableFuture<>();
            server.network.setFetchHandler(key -> {
                if (!stalledKeys.contains(key)) {
                    return server.network.answerFetch(key);
                }
                stallStart.complete(null);
                return stallEnd.thenCompose(_ -> server.network.answerFetch(key));
            });
            while (scans.size() < 32) {
                scans.add(server.startRawRequest("GET /v1/searches/" + olderId + "?q=12", "Connection: close"));
            }
            stallStart.get();

            // getAllStackTraces omits virtual threads.
            assertThat(Thread.getAllStackTraces().values().stream().flatMap(Arrays::stream))
                    .as("a scan runs on a platform thread")
                    .anyMatch(frame -> frame.getMethodName().equals("sendMatches"));
            assertThat(server.get("/v1/searches/" + otherId + "?q=12").statusCode())
                    .isEqualTo(200);

            stallEnd.complete(null);
            for (Socket scan : scans) {
                assertThat(TestServer.readToEnd(scan)).contains("12.txt");
            }
        } finally {
            for (Socket scan : scans) {
                scan.close();
            }
        }
    }

    private static FileLink publishWithoutTermVersion(ZirconClient client, FileLink edition) throws IOException {
        CollectionRoot root = new DirectoryClient(client).getLinkInfo(edition).collectionRoot();
        CollectionRoot older = new CollectionRoot(
                root.totals(), root.nextDocumentId(), root.entries(), root.postings(), root.documents(), 0);
        return client.publish(Metadata.ofDirectory(""), new ByteArrayInputStream(older.encode()));
    }
}
