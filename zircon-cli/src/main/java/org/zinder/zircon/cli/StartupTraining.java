package org.zinder.zircon.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.zinder.zircon.core.client.InsertResult;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.node.config.LockedDataDirectory;
import org.zinder.zircon.node.http.ApiServer;
import org.zinder.zircon.node.identity.Authority;
import org.zinder.zircon.node.transfer.StandaloneChunkNetwork;

/**
 * The workload from which the build records the JVM's ahead-of-time cache: {@code put} and {@code get} against an API
 * server whose chunks are in a map. See {@code journal/process-footprint.md}.
 */
final class StartupTraining {
    private static final int FILE_SIZE_BYTES = 1_000_000;

    private StartupTraining() {}

    /** The only argument is an empty directory for temporary files. */
    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        Path inviteFile = directory.resolve("invite");
        Authority.createInMemory(List.of(InetSocketAddress.createUnresolved("unused.invalid", 1)), 12)
                .mintInvite(Role.PUBLISHER)
                .write(inviteFile);
        Path collection = Files.createDirectory(directory.resolve("collection"));
        Path file = Files.write(collection.resolve("file.bin"), new byte[FILE_SIZE_BYTES]);
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (LockedDataDirectory data = LockedDataDirectory.open(directory.resolve("data"), inviteFile);
                ApiServer server = ApiServer.start(address, data.getApiToken(), new MapNetwork(), Map::of, () -> "")) {
            data.publishEndpoint(server.getAddress());
            String dataOption = "--data-dir=" + data.getLayout().path();
            for (Path input : List.of(file, collection)) {
                String link = runCommand("put", dataOption, input.toString());
                runCommand("get", dataOption, link, "--output=" + directory.resolve(input.getFileName() + ".copy"));
            }
            runCommand("--help");
        }
    }

    /** Returns the command's stdout. */
    private static String runCommand(String... arguments) {
        StringWriter output = new StringWriter();
        int exitCode = ZirconCommand.createCommandLine(arguments)
                .setOut(new PrintWriter(output))
                .execute(arguments);
        if (exitCode != ExitCode.SUCCESS.getValue()) {
            throw new IllegalStateException("zircon " + arguments[0] + " exited with " + exitCode);
        }
        return output.toString().strip();
    }

    private static final class MapNetwork extends StandaloneChunkNetwork {
        private final Map<ChunkKey, FetchResult> results = new ConcurrentHashMap<>();

        @Override
        public boolean canInsert() {
            return true;
        }

        @Override
        protected CompletableFuture<FetchResult> fetchChunk(ChunkKey key) {
            return CompletableFuture.completedFuture(results.getOrDefault(key, FetchResult.NOT_FOUND));
        }

        @Override
        protected CompletableFuture<InsertResult> insertChunk(Chunk chunk) {
            results.put(chunk.getKey(), new FetchResult.Found(chunk));
            return CompletableFuture.completedFuture(InsertResult.SAVED);
        }

        @Override
        protected OptionalInt countReplicas(ChunkKey key) {
            return OptionalInt.empty();
        }
    }
}
