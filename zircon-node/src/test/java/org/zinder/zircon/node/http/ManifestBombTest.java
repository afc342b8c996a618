package org.zinder.zircon.node.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.node.http.TestServer.getLinkId;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.file.ContentKind;
import org.zinder.zircon.core.file.DirectoryIndex;
import org.zinder.zircon.node.fuzz.CappedHeap;
import org.zinder.zircon.node.transfer.Transfers;

/** Small or cheap content that claims to be huge, requested many times at once beside an ordinary download. */
class ManifestBombTest {
    private static final int REQUESTS_PER_PATH = 24;
    private static final int PAGE_COUNT = 55_000;

    @Test
    void bombsFitHalfOfANodesHeapAndOtherDownloadsSucceed() throws Exception {
        CappedHeap.assertMainSucceeds(ManifestBombTest.class, 96);
    }

    public static void main(String[] arguments) throws Exception {
        try (TestServer server = new TestServer();
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            byte[] content = TestServer.createBytes(1_000_000);
            String ordinaryPath = "/v1/files/" + server.publishFile("a.pdf", content);
            String directoryId = getLinkId(server.send("POST", "/v1/files?kind=directory", packLargestPageTable()));
            Map<String, Integer> statusesByPath = Map.of(
                    "/v1/files/"
                                    + Transfers.addRepeatingRoot(server.network, ContentKind.FILE)
                                            .getId(),
                            422,
                    "/v1/checks/"
                                    + Transfers.addRepeatingRoot(server.network, ContentKind.FILE)
                                            .getId(),
                            422,
                    "/v1/files/"
                                    + Transfers.addRepeatingRoot(server.network, ContentKind.DIRECTORY)
                                            .getId(),
                            422,
                    "/v1/files/" + directoryId + "/absent", 404);
            List<Future<?>> requests = new ArrayList<>();
            for (int index = 0; index < REQUESTS_PER_PATH; index++) {
                statusesByPath.forEach((path, status) -> requests.add(executor.submit(() -> assertThat(
                                server.get(path, "Range", "bytes=100000-").statusCode())
                        .as(path)
                        .isEqualTo(status))));
            }

            do {
                assertThat(server.get(ordinaryPath).body()).isEqualTo(content);
            } while (!requests.stream().allMatch(Future::isDone));

            for (Future<?> request : requests) {
                request.get();
            }
        }
    }

    /** One empty file to a page, which maximizes the memory of the decoded table. */
    private static byte[] packLargestPageTable() {
        int pathBytes = 5;
        int entryBytes = Short.BYTES + pathBytes + Long.BYTES;
        ByteBuffer table = ByteBuffer.allocate(PAGE_COUNT * (entryBytes + 2 * Short.BYTES));
        ByteBuffer pages = ByteBuffer.allocate(PAGE_COUNT * entryBytes);
        for (int index = 0; index < PAGE_COUNT; index++) {
            byte[] path = Integer.toString(10_000 + index).getBytes(US_ASCII);
            table.putShort((short) pathBytes)
                    .put(path)
                    .putShort((short) 1)
                    .putShort((short) entryBytes)
                    .putLong(0);
            pages.putShort((short) pathBytes).put(path).putLong(0);
        }
        return ByteBuffer.allocate(DirectoryIndex.HEADER_BYTES + table.capacity() + pages.capacity())
                .put((byte) 1)
                .putInt(table.capacity())
                .put(table.array())
                .put(pages.array())
                .array();
    }
}
