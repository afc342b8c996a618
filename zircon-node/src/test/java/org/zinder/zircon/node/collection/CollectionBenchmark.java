package org.zinder.zircon.node.collection;

import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinder.zircon.core.collection.CollectionEntry;
import org.zinder.zircon.core.collection.Description;
import org.zinder.zircon.core.collection.ListingItem;
import org.zinder.zircon.core.collection.SearchQuery;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.LinkTarget;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.node.client.DirectoryClient;
import org.zinder.zircon.node.client.ZirconClient;
import org.zinder.zircon.node.config.DataDirectory;
import org.zinder.zircon.node.transfer.TransferException;

/**
 * The steps of {@code bin/benchmark-collection} that need the synthetic catalog. The arguments are a step, the number
 * of entries, and the step's own.
 */
public final class CollectionBenchmark {
    private static final int SAMPLE_COUNT = 400;
    private static final int ADDED_FILE_COUNT = 200;
    private static final int ADDED_FILE_BYTES = 1000;

    private final int entryCount;
    private final SyntheticCatalog catalog;

    private interface Request {
        void send(DirectoryClient client, Consumer<ListingItem> onItem) throws IOException;
    }

    private record Sample(long firstMillis, long lastMillis, long receivedBytes) {}

    private CollectionBenchmark(int entryCount) {
        this.entryCount = entryCount;
        catalog = new SyntheticCatalog(1, entryCount);
    }

    public static void main(String[] arguments) throws Exception {
        CollectionBenchmark benchmark = new CollectionBenchmark(Integer.parseInt(arguments[1]));
        List<String> rest = List.of(arguments).subList(3, arguments.length);
        switch (arguments[0]) {
            case "catalog" -> benchmark.writeCatalog(Path.of(arguments[2]), rest);
            case "files" -> benchmark.writeFiles(Path.of(arguments[2]));
            case "read" -> benchmark.measureReads(FileLink.parse(arguments[2]), rest);
            default -> throw new IllegalArgumentException("unknown step " + arguments[0]);
        }
    }

    /** The entries share the content of {@code links}. */
    private void writeCatalog(Path file, List<String> links) throws IOException {
        Stream<String> rows = IntStream.range(0, entryCount)
                .mapToObj(index -> formatRow(catalog.createEntries(1).getFirst(), links.get(index % links.size())));
        writeRows(file, rows);
    }

    /** Writes new files for random directories of the collection to {@code files}, and their {@code catalog.csv}. */
    private void writeFiles(Path directory) throws IOException {
        SplittableRandom random = new SplittableRandom();
        List<CollectionEntry> entries =
                new SyntheticCatalog(random.nextLong(), entryCount).createEntries(ADDED_FILE_COUNT);
        for (CollectionEntry entry : entries) {
            Path file = directory.resolve("files").resolve(entry.getPath());
            byte[] content = new byte[ADDED_FILE_BYTES];
            random.nextBytes(content);
            Files.createDirectories(file.getParent());
            Files.write(file, content);
        }
        writeRows(directory.resolve("catalog.csv"), entries.stream().map(entry -> formatRow(entry, "")));
    }

    private void measureReads(FileLink link, List<String> dataDirectories) throws Exception {
        SplittableRandom random = new SplittableRandom();
        SyntheticCatalog choices = new SyntheticCatalog(random.nextLong(), entryCount);
        Set<Integer> indices = random.ints(0, entryCount)
                .distinct()
                .limit(SAMPLE_COUNT)
                .boxed()
                .collect(Collectors.toSet());
        List<Request> listings = new ArrayList<>();
        List<Request> searches = new ArrayList<>();
        for (int index = 0; index < entryCount; index++) {
            CollectionEntry entry = catalog.createEntries(1).getFirst();
            if (indices.contains(index)) {
                LinkTarget directory = new LinkTarget(link, choices.chooseDirectory(entry));
                String words = choices.createQuery(entry);
                listings.add((client, onItem) -> client.listChildren(directory, onItem));
                searches.add((client, onItem) ->
                        client.searchFiles(new LinkTarget(link, ""), words, SearchQuery.DEFAULT_MATCH_LIMIT, onItem));
            }
        }
        measureRequests("listing", listings, dataDirectories);
        measureRequests("search", searches, dataDirectories);
    }

    /** Each node serves one request at a time, so no request finds pages that another has fetched. */
    private static void measureRequests(String label, List<Request> requests, List<String> dataDirectories)
            throws Exception {
        Queue<Request> queue = new ConcurrentLinkedQueue<>(requests);
        List<Callable<List<Sample>>> readers = new ArrayList<>();
        for (String directory : dataDirectories) {
            ZirconClient client = new ZirconClient(
                    new DataDirectory(Path.of(directory)).findEndpoint().orElseThrow());
            readers.add(() -> {
                List<Sample> samples = new ArrayList<>();
                for (Request request; (request = queue.poll()) != null; ) {
                    samples.add(measureRequest(client, request));
                }
                return samples;
            });
        }
        List<Sample> samples = new ArrayList<>();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Future<List<Sample>> reader : executor.invokeAll(readers)) {
                samples.addAll(reader.get());
            }
        }
        printPercentiles(label + ", ms to the first line", samples.stream().map(Sample::firstMillis));
        printPercentiles(label + ", ms to the last line", samples.stream().map(Sample::lastMillis));
        printPercentiles(label + ", bytes fetched", samples.stream().map(Sample::receivedBytes));
    }

    /** A failure or an empty answer is an infinite wait. */
    private static Sample measureRequest(ZirconClient client, Request request) throws IOException {
        long startBytes = readFetchedBytes(client);
        long startNanos = System.nanoTime();
        List<Long> itemMillis = new ArrayList<>();
        try {
            request.send(
                    new DirectoryClient(client), _ -> itemMillis.add((System.nanoTime() - startNanos) / 1_000_000));
        } catch (TransferException failure) {
            itemMillis.clear();
        }
        if (itemMillis.isEmpty()) {
            itemMillis.add(Long.MAX_VALUE);
        }
        return new Sample(itemMillis.getFirst(), itemMillis.getLast(), readFetchedBytes(client) - startBytes);
    }

    /** An upper bound, which counts a chunk for each request, also for a repeated one or one for a name or a decoy. */
    private static long readFetchedBytes(ZirconClient client) throws IOException {
        Map<String, Long> counters = client.getStatus().counters();
        return (counters.get("client_attempts") + counters.get("client_retries")) * Chunk.SIZE_BYTES;
    }

    static long printPercentiles(String label, Stream<? extends Number> samples) {
        List<Long> sorted = samples.map(Number::longValue).sorted().toList();
        long p95 = sorted.get(sorted.size() * 95 / 100);
        System.out.println(
                label + ": p50 " + sorted.get(sorted.size() / 2) + ", p95 " + p95 + ", maximum " + sorted.getLast());
        return p95;
    }

    private static void writeRows(Path file, Stream<String> rows) throws IOException {
        try (BufferedWriter writer = Files.newBufferedWriter(file)) {
            writer.write("path,title,author,year,language,link\n");
            for (Iterator<String> iterator = rows.iterator(); iterator.hasNext(); ) {
                writer.write(iterator.next() + "\n");
            }
        }
    }

    private static String formatRow(CollectionEntry entry, String link) {
        Description description = entry.description();
        return String.join(
                ",",
                entry.getPath(),
                description.title(),
                description.author(),
                description.year(),
                description.language(),
                link);
    }
}
