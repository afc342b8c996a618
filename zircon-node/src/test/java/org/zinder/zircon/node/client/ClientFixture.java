package org.zinder.zircon.node.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.zinder.zircon.core.file.LinkTarget;
import org.zinder.zircon.node.config.ApiEndpoint;
import org.zinder.zircon.node.http.ApiServer;
import org.zinder.zircon.node.transfer.MemoryChunkNetwork;

/** A client of the real HTTP server, whose chunks are in memory. */
abstract class ClientFixture {
    final MemoryChunkNetwork network = new MemoryChunkNetwork();
    ApiServer server;
    ZirconClient client;
    Downloader downloader;

    @TempDir
    Path input;

    @TempDir
    Path output;

    @TempDir
    Path state;

    @BeforeEach
    void startServer() throws IOException {
        server = ApiServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), "token", network, Map::of, () -> "");
        client = new ZirconClient(new ApiEndpoint(
                URI.create("http://127.0.0.1:" + server.getAddress().getPort()), "token"));
        downloader = new Downloader(client, ProgressListener.NONE);
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    LinkTarget uploadPath(Path path) throws IOException {
        return new LinkTarget(
                new Uploader(client, state, ProgressListener.NONE).upload(new LocalSource(path, null)), "");
    }

    /** Downloads into the empty {@link #output} until {@code limitBytes} or all have arrived. Returns the staging directory. */
    Path interruptDownload(LinkTarget target, long limitBytes) throws IOException {
        Downloader interrupted = new Downloader(client, (completedBytes, totalBytes) -> {
            if (completedBytes >= Math.min(limitBytes, totalBytes)) {
                throw new IllegalStateException("interrupted");
            }
        });
        assertThatThrownBy(() -> interrupted.download(target, output)).hasMessage("interrupted");
        try (Stream<Path> children = Files.list(output)) {
            return children.findFirst().orElseThrow();
        }
    }

    void createFiles(String... paths) throws IOException {
        for (String path : paths) {
            Files.createDirectories(input.resolve(path).getParent());
            Files.writeString(input.resolve(path), path);
        }
    }

    /** Maps each relative path to a hash of its bytes, or to 0 for a directory. */
    static Map<String, Integer> describeTree(Path root) throws IOException {
        Map<String, Integer> tree = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                tree.put(
                        root.relativize(path).toString(),
                        Files.isDirectory(path) ? 0 : Arrays.hashCode(Files.readAllBytes(path)));
            }
        }
        return tree;
    }
}
