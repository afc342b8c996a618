package org.zinder.zircon.testbed.history;

import static org.zinder.zircon.testbed.history.DataChunks.BLOCK_BYTES;
import static org.zinder.zircon.testbed.history.DataChunks.MAX_INLINE_BYTES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.zinder.zircon.node.client.LocalFiles;
import org.zinder.zircon.testbed.cluster.Cluster;
import org.zinder.zircon.testbed.cluster.ClusterNode;
import org.zinder.zircon.testbed.history.CommandClient.Publication;
import org.zinder.zircon.testbed.history.Event.Precondition;

/** Users of the {@code zircon} command, whose transfers are killed and resumed. */
final class CommandWorkload {
    /** Both sides of the limits of the root, of a stripe, and of a file without index blocks. */
    private static final List<Integer> FILE_SIZES = List.of(
            MAX_INLINE_BYTES,
            MAX_INLINE_BYTES + 1,
            216 * BLOCK_BYTES,
            216 * BLOCK_BYTES + 1,
            860 * BLOCK_BYTES,
            860 * BLOCK_BYTES + 1);

    private static final int DIRECTORY_FILE_COUNT = 30;
    private static final int MAX_DIRECTORY_FILE_BYTES = 300_000;
    private static final int MAX_KILL_DELAY_MICROS = 8_000_000;
    private static final int RESUME_ATTEMPTS = 3;
    private static final Duration RESUME_DELAY = Duration.ofSeconds(1);

    /** Receives all chunks of a file whose {@code put} began at {@code startMicros} and has just exited with 0. */
    interface SavedFileListener {
        void onSaved(List<byte[]> chunks, long startMicros) throws IOException;
    }

    private final History history;
    private final Path launcher;
    private final Path directory;
    private final Path networkDirectory;
    private final TraceScanner traceScanner;
    private final SavedFileListener listener;
    private final Random random;
    private final List<Publication> publications = new CopyOnWriteArrayList<>();
    private final AtomicInteger sourceCount = new AtomicInteger();

    CommandWorkload(
            Cluster cluster,
            History history,
            RunSettings settings,
            TraceScanner traceScanner,
            SavedFileListener listener) {
        this.history = history;
        this.traceScanner = traceScanner;
        this.listener = listener;
        launcher = settings.launcher();
        directory = cluster.getDirectory().path().resolve("commands-" + settings.seed());
        networkDirectory = cluster.getDirectory().getNetworkDirectory();
        random = new Random(~settings.seed());
    }

    List<Publication> getPublications() {
        return publications;
    }

    /** Contains the state and the temporary files of all users. */
    Path getHomeRoot() {
        return directory.resolve("homes");
    }

    /** A user with a new reader invite and no saved guards. */
    CommandClient createClient() throws IOException, InterruptedException {
        Path homeDirectory = Files.createTempDirectory(Files.createDirectories(getHomeRoot()), "user");
        CommandRunner runner = new CommandRunner(launcher, homeDirectory, history);
        return new CommandClient(
                runner, runner.runSetupCommand("network", "invite", networkDirectory.toString(), "--role", "reader"));
    }

    /** A new user publishes the next of the file sizes, a directory or a named collection, and downloads and checks it. */
    void transferNextSource(ClusterNode node) throws IOException, InterruptedException {
        CommandClient client = createClient();
        int sourceIndex = sourceCount.getAndIncrement();
        int layoutIndex = sourceIndex % (FILE_SIZES.size() + 2);
        Path source = layoutIndex < FILE_SIZES.size() ? createFile(FILE_SIZES.get(layoutIndex)) : createDirectory();
        List<String> options = List.of();
        if (layoutIndex == FILE_SIZES.size()) {
            String keyFile = directory.resolve(sourceIndex + ".key").toString();
            client.runner().runSetupCommand("name", "create", keyFile);
            options = List.of("--name-key", keyFile);
        }
        Optional<Publication> publication = publishWithInterruption(client, node, source, options);
        LocalFiles.deleteRecursively(source);
        if (publication.isPresent()) {
            publications.add(publication.get());
            traceScanner.addPrefix(publication.get().getLinkId());
            client.downloadContent(publication.get(), Precondition.INTACT, true);
            client.checkHealth(publication.get(), Precondition.INTACT);
            client.checkHealth(publications.get(random.nextInt(publications.size())), Precondition.INTACT);
        }
    }

    Path createFile(int sizeBytes) throws IOException {
        return Files.write(createSourcePath(), generateContent(sizeBytes));
    }

    private Optional<Publication> publishWithInterruption(
            CommandClient client, ClusterNode node, Path source, List<String> options)
            throws IOException, InterruptedException {
        long startMicros = history.getTimeMicros();
        long killMicros = startMicros + random.nextInt(MAX_KILL_DELAY_MICROS);
        Optional<Publication> publication =
                client.publishSource(node, source, options, () -> history.getTimeMicros() > killMicros);
        for (int attempt = 0; publication.isEmpty() && attempt < RESUME_ATTEMPTS; attempt++) {
            Thread.sleep(RESUME_DELAY);
            publication = client.publishSource(node, source, options, () -> false);
        }
        if (publication.isPresent() && Files.isRegularFile(source)) {
            listener.onSaved(
                    FileChunks.encodeFile(
                            publication.get().getLinkId(), source.getFileName().toString(), Files.readAllBytes(source)),
                    startMicros);
        }
        return publication;
    }

    private Path createDirectory() throws IOException {
        Path root = createSourcePath();
        for (int index = 0; index < DIRECTORY_FILE_COUNT; index++) {
            Path parent = Files.createDirectories(root.resolve("part " + index % 3));
            int sizeBytes = index == 0 ? 0 : random.nextInt(MAX_DIRECTORY_FILE_BYTES);
            Files.write(parent.resolve(index + ".bin"), generateContent(sizeBytes));
        }
        return root;
    }

    private Path createSourcePath() throws IOException {
        String name = HexFormat.of().toHexDigits(random.nextLong());
        traceScanner.addPrefix(name);
        return Files.createDirectories(directory).resolve(name);
    }

    private byte[] generateContent(int sizeBytes) {
        return Item.createFile(random.nextLong(), sizeBytes).generateContent();
    }
}
