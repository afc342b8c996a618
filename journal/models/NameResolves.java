// Measures cold resolves of a name with 10,000 editions in the simulator. It saves all chunks of the three series that
// a resolve reads. Of the other 38 series it saves the last chunk, the only one that a fetch returns.
//
//   java -cp .build/*/zircon.jar journal/models/NameResolves.java NODES PROFILE RESOLVES_PER_SECOND SECONDS SEED [crash]
//
// With "crash", a fifth of the nodes crash as the load starts.

import org.zinder.zircon.core.client.ChunkSession.Urgency;
import org.zinder.zircon.core.client.InsertResult;
import org.zinder.zircon.core.file.FileKey;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.model.SignedChunk;
import org.zinder.zircon.core.name.Edition;
import org.zinder.zircon.core.name.NameKey;
import org.zinder.zircon.core.name.NameRecord;
import org.zinder.zircon.core.name.NameResolver;
import org.zinder.zircon.core.name.NameResult;
import org.zinder.zircon.core.name.Series.Kind;
import org.zinder.zircon.testbed.impairment.NetworkProfile;
import org.zinder.zircon.testbed.simulation.SimulatedNetwork;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

static final int EDITION_COUNT = 10_000;
static final int STEP_COUNT = SignedChunk.STEP_COUNT;
static final int TICKS_PER_SECOND = 20;
static final FileLink CONTENT = new FileLink(new ChunkKey(1, 2, 3, 4), new FileKey(0, 0, 0, 0));

void main(String[] arguments) {
    int rate = Integer.parseInt(arguments[2]);
    int secondCount = Integer.parseInt(arguments[3]);
    NetworkProfile profile = NetworkProfile.valueOf(arguments[1].toUpperCase(Locale.ROOT));
    try (SimulatedNetwork network = new SimulatedNetwork(Long.parseLong(arguments[4]), profile, 3)) {
        network.addNodes(Integer.parseInt(arguments[0]), Role.PUBLISHER);
        network.runFor(Duration.ofMinutes(3));
        NameKey key = NameKey.generate(network.getRandom());
        saveEditions(network, key);
        if (arguments.length > 5) {
            network.getNodes().stream().filter(node -> node.getIndex() % 5 == 4).forEach(SimulatedNode::crash);
        }
        List<SimulatedNode> nodes = network.getRunningNodes();
        List<Map<String, Long>> initialCounters = nodes.stream().map(this::getCounters).toList();
        NameResult expected = new NameResult.Success(createRecord(EDITION_COUNT));
        List<Double> latencies = Collections.synchronizedList(new ArrayList<>());
        AtomicInteger wrongCount = new AtomicInteger();
        for (int tick = 0; tick < secondCount * TICKS_PER_SECOND; tick++) {
            for (int count = 0; count < rate / TICKS_PER_SECOND; count++) {
                SimulatedNode reader = nodes.get(network.getRandom().nextInt(nodes.size()));
                long startNanos = network.getNanoTime();
                var session = reader.getProtocolNode().getSharedSession();
                NameResolver.resolveName(session, Urgency.INTERACTIVE, key.getLink(), null, result -> {
                    double seconds = (reader.getScheduler().getNanoTime() - startNanos) / 1e9;
                    latencies.add(result.equals(expected) ? seconds : Double.POSITIVE_INFINITY);
                    wrongCount.addAndGet(result.equals(expected) || result == NameResult.Failure.RETRY_LATER ? 0 : 1);
                });
            }
            network.runFor(Duration.ofMillis(1000 / TICKS_PER_SECOND));
        }
        network.runFor(Duration.ofSeconds(20));
        Collections.sort(latencies);
        System.out.printf(
                "%s: %d resolves, %d refused, %d wrong; p50 %.2f p95 %.2f p99 %.2f s; busiest node per second:",
                String.join(" ", arguments),
                latencies.size(),
                Collections.frequency(latencies, Double.POSITIVE_INFINITY) - wrongCount.get(),
                wrongCount.get(),
                latencies.get(latencies.size() / 2),
                latencies.get(latencies.size() * 95 / 100),
                latencies.get(latencies.size() * 99 / 100));
        for (String name : List.of("routed_requests", "coordinated_fetches", "refused_requests")) {
            long maxCount = IntStream.range(0, nodes.size())
                    .mapToLong(index -> getCounters(nodes.get(index)).get(name) - initialCounters.get(index).get(name))
                    .max()
                    .orElseThrow();
            System.out.printf(" %s %d", name, maxCount / secondCount);
        }
        System.out.println();
    }
}

NameRecord createRecord(int number) {
    return new NameRecord(new Edition(number, CONTENT), 0);
}

Map<String, Long> getCounters(SimulatedNode node) {
    return node.getProtocolNode().getStatus().counters();
}

void saveEditions(SimulatedNetwork network, NameKey key) {
    Queue<SignedChunk> unsaved = new ConcurrentLinkedQueue<>();
    for (int number = 1; number <= EDITION_COUNT; number++) {
        if (number <= STEP_COUNT
                || number % STEP_COUNT == 0
                || number > EDITION_COUNT / STEP_COUNT * STEP_COUNT) {
            unsaved.add(key.signRecord(Kind.EDITIONS, createRecord(number)));
        }
        if (number % STEP_COUNT == 0) {
            unsaved.add(key.signRecord(Kind.INDEX, createRecord(number)));
        }
    }
    AtomicInteger remainingCount = new AtomicInteger(unsaved.size());
    while (remainingCount.get() > 0) {
        if (unsaved.poll() instanceof SignedChunk chunk) {
            SimulatedNode publisher = network.getNodes().get(network.getRandom().nextInt(network.getNodes().size()));
            publisher.getProtocolNode().getSharedSession().insert(chunk, result -> {
                if (result == InsertResult.SAVED) {
                    remainingCount.decrementAndGet();
                } else {
                    unsaved.add(chunk);
                }
            });
        }
        network.runFor(Duration.ofMillis(200));
    }
}
