// Measures resolves of names with 10,000 editions on a running cluster, through the HTTP API, 10 a second. Each node
// resolves each name twice: first without a known edition, and then with one. A node of its own saves the chunks that
// NameResolves.java saves.
//
//   java --enable-native-access=ALL-UNNAMED -cp .build/*/zircon.jar journal/models/RealNameResolves.java \
//       CLUSTER_DIR PUBLISHER_INVITE NAME_COUNT

import org.zinder.zircon.core.client.InsertResult;
import org.zinder.zircon.core.file.FileKey;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.SignedChunk;
import org.zinder.zircon.core.name.Edition;
import org.zinder.zircon.core.name.NameKey;
import org.zinder.zircon.core.name.NameRecord;
import org.zinder.zircon.core.name.Series.Kind;
import org.zinder.zircon.node.client.ZirconClient;
import org.zinder.zircon.node.config.ApiEndpoint;
import org.zinder.zircon.node.config.ConfigKey;
import org.zinder.zircon.node.config.ConfigLoader;
import org.zinder.zircon.node.runtime.ZirconNode;
import org.zinder.zircon.testbed.cluster.Cluster;

static final int EDITION_COUNT = 10_000;
static final int STEP_COUNT = SignedChunk.STEP_COUNT;
static final FileLink CONTENT = new FileLink(new ChunkKey(1, 2, 3, 4), new FileKey(0, 0, 0, 0));

void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    List<NameKey> keys = Stream.generate(() -> NameKey.generate(new SecureRandom()))
            .limit(Integer.parseInt(arguments[2]))
            .toList();
    var loader = new ConfigLoader(directory.resolve("publisher"), Map.of(ConfigKey.LISTEN, "127.0.0.1:0"));
    try (ZirconNode node = ZirconNode.start(loader.load(Path.of(arguments[1])))) {
        saveEditions(node, keys);
    }
    Thread.sleep(Duration.ofSeconds(40));
    List<ZirconClient> clients = new Cluster(directory, _ -> {})
            .readState().nodes().stream()
                    .map(node -> new ZirconClient(new ApiEndpoint(URI.create(node.apiUrl()), node.apiToken())))
                    .toList();
    measureResolves("first", clients, keys);
    measureResolves("repeated", clients, keys.subList(0, Math.min(keys.size(), 4)));
}

void saveEditions(ZirconNode node, List<NameKey> keys) throws InterruptedException {
    while (!node.getStatus().ready()) {
        Thread.sleep(200);
    }
    try (ExecutorService inserts = Executors.newFixedThreadPool(32)) {
        Consumer<SignedChunk> saveChunk = chunk -> inserts.execute(() -> {
            while (node.getChunkNetwork().getSharedSession().insert(chunk).join() != InsertResult.SAVED) {}
        });
        for (int number = 1; number <= EDITION_COUNT; number++) {
            NameRecord record = new NameRecord(new Edition(number, CONTENT), 0);
            boolean endsSeries = number % STEP_COUNT == 0;
            if (number <= STEP_COUNT || endsSeries || number > EDITION_COUNT / STEP_COUNT * STEP_COUNT) {
                keys.forEach(key -> saveChunk.accept(key.signRecord(Kind.EDITIONS, record)));
            }
            if (endsSeries) {
                keys.forEach(key -> saveChunk.accept(key.signRecord(Kind.INDEX, record)));
            }
        }
    }
}

void measureResolves(String label, List<ZirconClient> clients, List<NameKey> keys) throws InterruptedException {
    List<Double> latencies = Collections.synchronizedList(new ArrayList<>());
    Map<String, Integer> outcomeCounts = new ConcurrentHashMap<>();
    try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
        for (NameKey key : keys) {
            for (ZirconClient client : clients) {
                long startNanos = System.nanoTime();
                readers.execute(() -> {
                    try {
                        long number = client.resolveName(key.getLink()).number();
                        latencies.add((System.nanoTime() - startNanos) / 1e9);
                        outcomeCounts.merge("edition " + number, 1, Integer::sum);
                    } catch (IOException e) {
                        latencies.add(Double.POSITIVE_INFINITY);
                        outcomeCounts.merge(e.getMessage(), 1, Integer::sum);
                    }
                });
                Thread.sleep(100);
            }
        }
    }
    Collections.sort(latencies);
    System.out.printf(
            "%s: %s; p50 %.2f p95 %.2f p99 %.2f s%n",
            label,
            outcomeCounts,
            latencies.get(latencies.size() / 2),
            latencies.get(latencies.size() * 95 / 100),
            latencies.get(latencies.size() * 99 / 100));
}
