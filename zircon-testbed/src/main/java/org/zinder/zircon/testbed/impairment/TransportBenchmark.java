package org.zinder.zircon.testbed.impairment;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.testbed.impairment.ImpairedNetwork.Node;

/**
 * Times messages and documents across chains of relays, with the transport alone. Arguments: the uplink (0 for no
 * impairment) and the downlink in Mbit/s, the loss rate, the mean loss burst length, the duration in seconds, one of the
 * scenarios, and optionally the round trip in milliseconds (100 by default, at least 40).
 */
final class TransportBenchmark {
    private static final int CHUNK_BYTES = 32_768 + 64;
    private static final int SMALL_BYTES = 100;
    private static final int WARM_UP_SECONDS = 15;
    private static final int THREAD_COUNT = 4;
    private static final double NANOS_PER_MILLI = 1e6;

    private final ImpairedNetwork network;
    private final NodeConditions conditions;
    private final Scenario scenario;
    private final List<Node> senders = new ArrayList<>();
    private final List<CompletableFuture<?>> dials = new ArrayList<>();
    private final List<Node> readerNodes = new ArrayList<>();
    private final Histogram transferNanos = new SynchronizedHistogram(3);
    private final AtomicLong failureCount = new AtomicLong();

    private TransportBenchmark(ImpairedNetwork network, NodeConditions conditions, Scenario scenario) {
        this.network = network;
        this.conditions = conditions;
        this.scenario = scenario;
    }

    /** Each of {@code readerCount} readers repeatedly receives {@code messageCount} messages through each chain. */
    private enum Scenario {
        SMALL(40, 1, 1, 1, SMALL_BYTES),
        CHUNK(40, 1, 1, 1, CHUNK_BYTES),
        DOCUMENT(5, 4, 4, 54, CHUNK_BYTES),
        DIAL(20, 1, 1, 1, SMALL_BYTES),
        BULK(4, 1, 1, 200, CHUNK_BYTES);

        final int readerCount;
        final int chainCount;
        final int hopCount;
        final int messageCount;
        final int messageBytes;

        Scenario(int readerCount, int chainCount, int hopCount, int messageCount, int messageBytes) {
            this.readerCount = readerCount;
            this.chainCount = chainCount;
            this.hopCount = hopCount;
            this.messageCount = messageCount;
            this.messageBytes = messageBytes;
        }
    }

    public static void main(String[] arguments) throws Exception {
        double uplinkMegabits = Double.parseDouble(arguments[0]);
        NodeConditions conditions = ImpairedNetwork.createConditions(
                uplinkMegabits,
                Double.parseDouble(arguments[1]),
                Double.parseDouble(arguments[2]),
                Double.parseDouble(arguments[3]),
                NatKind.NONE);
        if (arguments.length > 6) {
            conditions = ImpairedNetwork.withRoundTrip(conditions, Duration.ofMillis(Long.parseLong(arguments[6])));
        }
        NetworkProfile profile = uplinkMegabits > 0 ? NetworkProfile.REFERENCE : NetworkProfile.LOOPBACK;
        try (ImpairedNetwork network = new ImpairedNetwork(profile, THREAD_COUNT)) {
            new TransportBenchmark(network, conditions, Scenario.valueOf(arguments[5].toUpperCase(Locale.ROOT)))
                    .run(Duration.ofSeconds(Long.parseLong(arguments[4])));
        }
    }

    private void run(Duration duration) throws Exception {
        List<Reader> readers = new ArrayList<>();
        for (int index = 0; index < scenario.readerCount; index++) {
            readers.add(createReader());
        }
        dials.forEach(CompletableFuture::join);
        runReaders(readers, Duration.ofSeconds(WARM_UP_SECONDS));
        transferNanos.reset();
        long startBytes = getSentBytes(senders);
        long startReturnedBytes = getSentBytes(readerNodes);
        Duration startCpu = getCpuTime();
        runReaders(readers, duration);
        long hopMessageCount =
                transferNanos.getTotalCount() * scenario.chainCount * scenario.hopCount * scenario.messageCount;
        IntSummaryStatistics uplinks = senders.stream()
                .mapToInt(node -> node.transport().getUplinkBytesPerSecond() / 1000)
                .summaryStatistics();
        System.out.printf(
                Locale.ROOT,
                "%s ms %s; failures %d; per message and hop %d bytes sent, %d bytes returned, %d us CPU; uplink kB/s %d/%.0f/%d%n",
                scenario,
                formatPercentiles(transferNanos),
                failureCount.get(),
                (getSentBytes(senders) - startBytes) / hopMessageCount,
                (getSentBytes(readerNodes) - startReturnedBytes) * scenario.hopCount / hopMessageCount,
                getCpuTime().minus(startCpu).toNanos() / 1000 / hopMessageCount,
                uplinks.getMin(),
                uplinks.getAverage(),
                uplinks.getMax());
    }

    private Reader createReader() throws IOException {
        Semaphore arrivals = new Semaphore(0);
        Node reader = network.startNode(conditions, message -> arrivals.release());
        readerNodes.add(reader);
        List<Supplier<Consumer<Message>>> chains = new ArrayList<>();
        for (int chain = 0; chain < scenario.chainCount; chain++) {
            Node next = reader;
            CompletableFuture<Consumer<Message>> output = new CompletableFuture<>();
            for (int hop = 0; hop < scenario.hopCount; hop++) {
                CompletableFuture<Consumer<Message>> hopOutput = new CompletableFuture<>();
                Node relay = network.startNode(
                        conditions, message -> hopOutput.join().accept(message));
                Node acceptor = next;
                Thread.startVirtualThread(() -> hopOutput.complete(dialUntilConnected(relay, acceptor)));
                senders.add(relay);
                dials.add(hopOutput);
                next = relay;
                output = hopOutput;
            }
            Node source = next;
            chains.add(scenario == Scenario.DIAL ? () -> dialUntilConnected(source, reader) : output::join);
        }
        return new Reader(chains, arrivals);
    }

    private Consumer<Message> dialUntilConnected(Node dialer, Node acceptor) {
        while (true) {
            Optional<Consumer<Message>> output = dialer.dial(acceptor);

            if (output.isPresent()) {
                return output.get();
            }
            failureCount.incrementAndGet();
        }
    }

    private void runReaders(List<Reader> readers, Duration duration) throws InterruptedException {
        long endNanos = System.nanoTime() + duration.toNanos();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            executor.invokeAll(readers.stream()
                    .<Callable<Boolean>>map(reader -> () -> runReader(reader, endNanos))
                    .toList());
        }
    }

    private boolean runReader(Reader reader, long endNanos) throws InterruptedException {
        Message message = new Message.TunnelFrame(1, false, Opaque.of(new byte[scenario.messageBytes]));
        while (System.nanoTime() - endNanos < 0) {
            // Long enough that every link is idle and all its data is acknowledged.
            Thread.sleep(ThreadLocalRandom.current().nextLong(300, 1000));
            long startNanos = System.nanoTime();
            for (Supplier<Consumer<Message>> chain : reader.chains()) {
                Collections.nCopies(scenario.messageCount, message).forEach(chain.get());
            }
            if (!reader.arrivals().tryAcquire(scenario.chainCount * scenario.messageCount, 60, TimeUnit.SECONDS)) {

                failureCount.incrementAndGet();
                return false;
            }
            transferNanos.recordValue(System.nanoTime() - startNanos);
        }
        return true;
    }

    private static long getSentBytes(List<Node> nodes) {
        return nodes.stream()
                .mapToLong(node -> node.transport().getStatistics().sentBytes())
                .sum();
    }

    private static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static String formatPercentiles(Histogram nanos) {
        return String.format(
                Locale.ROOT,
                "n=%d p50=%.0f p90=%.0f p99=%.0f max=%.0f",
                nanos.getTotalCount(),
                nanos.getValueAtPercentile(50) / NANOS_PER_MILLI,
                nanos.getValueAtPercentile(90) / NANOS_PER_MILLI,
                nanos.getValueAtPercentile(99) / NANOS_PER_MILLI,
                nanos.getMaxValue() / NANOS_PER_MILLI);
    }

    private record Reader(List<Supplier<Consumer<Message>>> chains, Semaphore arrivals) {}
}
