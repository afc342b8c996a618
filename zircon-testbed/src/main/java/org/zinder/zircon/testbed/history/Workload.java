package org.zinder.zircon.testbed.history;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.zinder.zircon.testbed.cluster.Cluster;
import org.zinder.zircon.testbed.cluster.ClusterNode;
import org.zinder.zircon.testbed.cluster.ClusterSettings;

/** Open-loop clients at all nodes that have a process, including paused, cut-off and starting nodes. */
final class Workload {
    private static final int MAX_FILE_BYTES = 1_000_000;
    private static final int COUNTED_CHUNKS_PER_FILE = 16;
    private static final int READ_BACK_CONCURRENCY = 48;
    private static final int READ_BACK_ATTEMPTS = 10;
    private static final Duration READ_BACK_RETRY_DELAY = Duration.ofSeconds(3);

    private final Cluster cluster;
    private final ClusterSettings clusterSettings;
    private final History history;
    private final RecordingClient client;
    private final CopyCounter copyCounter;
    private final RunSettings settings;
    private final Random random;
    private final TraceScanner traceScanner = new TraceScanner();
    private final NameWorkload names;
    private final CommandWorkload commands;
    private final List<String> savedKeys = new CopyOnWriteArrayList<>();
    private final List<Item> savedChunks = new CopyOnWriteArrayList<>();
    private final List<Item> savedFiles = new CopyOnWriteArrayList<>();
    private final List<Item> unacknowledgedChunks = new CopyOnWriteArrayList<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
    private final RingMembers members = new RingMembers();
    private final AtomicReference<List<ClusterNode>> nodes;

    Workload(Cluster cluster, History history, RecordingClient client, CopyCounter copyCounter, RunSettings settings)
            throws IOException {
        this.cluster = cluster;
        this.history = history;
        this.client = client;
        this.copyCounter = copyCounter;
        this.settings = settings;
        random = new Random(settings.seed());
        nodes = new AtomicReference<>(cluster.readState().nodes());
        names = new NameWorkload(client, traceScanner, this::selectNode, this::addSavedFile, random);
        commands = new CommandWorkload(cluster, history, settings, traceScanner, this::addFileChunks);
        clusterSettings = cluster.readState().settings();
    }

    void start() throws IOException, InterruptedException {
        names.createNames();
        double fetchRate = settings.fetchesPerSecond();
        schedule(2, () -> nodes.set(cluster.readState().nodes()));
        schedule(0.2, this::sampleLoad);
        schedule(settings.insertsPerSecond(), this::insertAndFetchChunk);
        schedule(settings.insertsPerSecond() / 20, this::publishFile);
        schedule(fetchRate, () -> fetchAny(savedChunks));
        schedule(fetchRate / 10, () -> fetchAny(unacknowledgedChunks));
        schedule(fetchRate / 10, () -> fetchAny(List.of(createChunk())));
        schedule(fetchRate / 100, () -> fetchAny(savedFiles));
        schedule(fetchRate / 50, this::fetchRange);
        schedule(settings.insertsPerSecond() / 10, names::publishAndResolveEdition);
        schedule(fetchRate / 10, () -> names.resolveName(names.drawName()));
        for (int index = 0; index < settings.commandClientCount(); index++) {
            clients.execute(() -> runAction(this::runCommands));
        }
    }

    CommandWorkload getCommands() {
        return commands;
    }

    /** The keys of the acknowledged chunks, and of all chunks of the files that {@code put} published. */
    List<String> listSavedKeys() {
        return List.copyOf(savedKeys);
    }

    /** Inserts {@code count} chunks concurrently, and returns how many were acknowledged. */
    int insertChunks(int count) {
        AtomicInteger savedCount = new AtomicInteger();
        try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < count; index++) {
                writers.execute(() -> runAction(() -> savedCount.addAndGet(insertChunk(createChunk()) ? 1 : 0)));
            }
        }
        return savedCount.get();
    }

    /** Starts no more requests, and waits for those in progress. */
    void stop() {
        timer.close();
        clients.close();
    }

    /** Inserts a chunk and returns as soon as it is acknowledged or refused. */
    void insertChunk() throws IOException, InterruptedException {
        insertChunk(createChunk());
    }

    /** Call this before the nodes' stores are deleted. */
    void prepareWipe(List<Integer> indexes) throws IOException {
        copyCounter.retainStores(
                indexes.stream().map(cluster.readState()::getNode).toList());
    }

    void scanForTraces() throws IOException, InterruptedException {
        history.append(traceScanner.scanNodes(cluster.readState().nodes(), client));
    }

    /** Fetches every acknowledged item, then counts the copies on disk, since a path cache could hide a loss. */
    void readBack() throws IOException, InterruptedException {
        nodes.set(cluster.readState().nodes());
        List<Item> items = new ArrayList<>(savedChunks);
        items.addAll(savedFiles);
        Semaphore permits = new Semaphore(READ_BACK_CONCURRENCY);
        try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Item item : items) {
                int weight = item.isFile() ? READ_BACK_CONCURRENCY / 8 : 1;
                permits.acquire(weight);
                readers.execute(() -> {
                    runAction(() -> readWithRetries(() -> fetchAny(List.of(item))));
                    permits.release(weight);
                });
            }
            for (CommandClient.Publication publication : commands.getPublications()) {
                int weight = READ_BACK_CONCURRENCY / 6;
                permits.acquire(weight);
                readers.execute(() -> {
                    runAction(() -> readBackWithCommand(publication));
                    permits.release(weight);
                });
            }
        }
        for (Name name : names.getPublishedNames()) {
            readWithRetries(() -> names.resolveName(name));
        }
        sampleLoad();
        Map<String, Integer> copyCounts =
                CopyCounter.countAllCopies(cluster.readState().findRunningNodes());
        for (String key : savedKeys) {
            history.append(new Event.CopiesAtEnd(key, copyCounts.getOrDefault(key, 0)));
        }
    }

    /** Call this when no command runs. */
    void scanCommandFiles() throws IOException {
        history.append(traceScanner.scanFiles(commands.getHomeRoot()));
    }

    private void runCommands() throws IOException, InterruptedException {
        while (!timer.isShutdown()) {
            commands.transferNextSource(selectNode().orElse(nodes.get().getFirst()));
        }
    }

    private void readBackWithCommand(CommandClient.Publication publication) throws IOException, InterruptedException {
        CommandClient reader = commands.createClient();
        boolean succeeded =
                readWithRetries(() -> reader.downloadContent(publication, Event.Precondition.INTACT, false));
        history.append(new Event.CommandReadBack(publication.name(), succeeded));
    }

    private interface Read {
        /** Returns whether the read succeeded. */
        boolean run() throws IOException, InterruptedException;
    }

    private static boolean readWithRetries(Read read) throws IOException, InterruptedException {
        for (int attempt = 0; attempt < READ_BACK_ATTEMPTS; attempt++) {
            if (read.run()) {
                return true;
            }
            Thread.sleep(READ_BACK_RETRY_DELAY);
        }
        return false;
    }

    /** One reader asks before and right after the insert, which exposes a cached not-found or a late replica. */
    private void insertAndFetchChunk() throws IOException, InterruptedException {
        Item chunk = createChunk();
        Optional<ClusterNode> reader = selectNode();
        if (reader.isPresent() && random.nextBoolean()) {
            client.fetch(reader.get(), chunk);
        }
        if (insertChunk(chunk) && reader.isPresent()) {
            client.fetch(reader.get(), chunk);
        }
    }

    private boolean insertChunk(Item chunk) throws IOException, InterruptedException {
        Optional<ClusterNode> node = selectNode();
        unacknowledgedChunks.add(chunk);
        long startMicros = history.getTimeMicros();
        if (node.isEmpty() || client.insert(node.get(), chunk).isEmpty()) {
            return false;
        }
        recordCopies(chunk.generateContent(), startMicros);
        unacknowledgedChunks.remove(chunk);
        savedChunks.add(chunk);
        savedKeys.add(chunk.id());
        return true;
    }

    /** Counts the copies of evenly spaced chunks, starting with the last one, which was sent last. */
    private void addFileChunks(List<byte[]> chunks, long startMicros) throws IOException {
        int firstMirrorIndex = chunks.size() - FileChunks.MIRROR_COUNT;
        for (byte[] mirror : chunks.subList(firstMirrorIndex, chunks.size())) {
            recordCopies(mirror, startMicros);
        }
        for (int index = firstMirrorIndex - 1;
                index >= 0;
                index -= Math.ceilDiv(firstMirrorIndex, COUNTED_CHUNKS_PER_FILE)) {
            recordCopies(chunks.get(index), startMicros);
        }
        savedKeys.addAll(chunks.stream().map(Item::computeDigest).toList());
    }

    private void recordCopies(byte[] chunk, long startMicros) throws IOException {
        long endMicros = history.getTimeMicros();
        List<ClusterNode> currentNodes = nodes.get();
        Set<Integer> holders = copyCounter.findHolders(currentNodes, chunk, settings.replicaCount());
        Set<Integer> fullNodes = currentNodes.stream()
                .filter(node -> !holders.contains(node.index()) && SlotFile.hasBeenFull(clusterSettings, node))
                .map(ClusterNode::index)
                .collect(Collectors.toSet());
        String key = Item.computeDigest(chunk);
        history.append(new Event.CopiesAtAcknowledgement(
                key, startMicros, endMicros, holders, members.rankNodes(currentNodes, key, fullNodes)));
    }

    private void publishFile() throws InterruptedException {
        // The square makes small files, which have a layout of their own, frequent.
        int sizeBytes = 1 + (int) (Math.pow(random.nextDouble(), 2) * MAX_FILE_BYTES);
        Item file = Item.createFile(random.nextLong(), sizeBytes);
        traceScanner.addItem(file);
        Optional<ClusterNode> node = selectNode();
        if (node.isPresent()) {
            client.insert(node.get(), file).ifPresent(this::addSavedFile);
        }
    }

    private void addSavedFile(Item file) {
        traceScanner.addItem(file);
        savedFiles.add(file);
    }

    private boolean fetchAny(List<Item> items) throws InterruptedException {
        Optional<ClusterNode> node = selectNode();
        Optional<Item> item = selectAny(items);
        return node.isPresent() && item.isPresent() && client.fetch(node.get(), item.get());
    }

    private void fetchRange() throws InterruptedException {
        Optional<ClusterNode> node = selectNode();
        Optional<Item> file = selectAny(savedFiles);
        if (node.isPresent() && file.isPresent()) {
            int offset = random.nextInt(file.get().sizeBytes());
            int length = 1 + random.nextInt(file.get().sizeBytes() - offset);
            client.fetchRange(node.get(), file.get(), offset, length);
        }
    }

    private Item createChunk() {
        Item chunk = Item.createChunk(random.nextLong());
        traceScanner.addItem(chunk);
        return chunk;
    }

    private void sampleLoad() {
        double loadAverage = ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
        history.append(new Event.LoadSample(history.getTimeMicros(), loadAverage));
    }

    private Optional<ClusterNode> selectNode() {
        return selectAny(nodes.get().stream().filter(node -> !node.crashed()).toList());
    }

    private <T> Optional<T> selectAny(List<T> candidates) {
        List<T> snapshot = List.copyOf(candidates);
        return snapshot.isEmpty() ? Optional.empty() : Optional.of(snapshot.get(random.nextInt(snapshot.size())));
    }

    private void schedule(double ratePerSecond, Action action) {
        long periodNanos = (long) (1e9 / ratePerSecond);
        var _ = timer.scheduleAtFixedRate(
                () -> clients.execute(() -> runAction(action)), 0, periodNanos, TimeUnit.NANOSECONDS);
    }

    private void runAction(Action action) {
        try {
            action.run();
        } catch (IOException | InterruptedException | RuntimeException e) {
            history.append(new Event.ScenarioFailure("a client failed: " + e));
        }
    }
}
