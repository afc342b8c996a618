package org.zinder.zircon.testbed.simulation;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.Query;

/** Counts of what the nodes sent. Each shard has its own, and {@link SimulatedNetwork#drainStatistics} sums them. */
public final class TrafficStatistics {
    private static final int MAX_HOP_COUNT = 63;

    long dialCount;
    long tracedFetchCount;
    long linkedFetchCount;
    long untracedRequestCount;
    long repairBytes;
    long cpuNanos;

    private final IdentityHashMap<Class<?>, Volume> volumeByType = new IdentityHashMap<>();
    private final long[] fetchCountByHopCount = new long[MAX_HOP_COUNT + 1];
    private long refusedMessageCount;
    private double maxRepairShare;
    private double maxRoutineRepairShare;

    public void add(TrafficStatistics other) {
        dialCount += other.dialCount;
        repairBytes += other.repairBytes;
        cpuNanos += other.cpuNanos;
        recordRepairShare(other.maxRepairShare, other.maxRoutineRepairShare);
        tracedFetchCount += other.tracedFetchCount;
        linkedFetchCount += other.linkedFetchCount;
        untracedRequestCount += other.untracedRequestCount;
        refusedMessageCount += other.refusedMessageCount;
        Arrays.setAll(fetchCountByHopCount, index -> fetchCountByHopCount[index] + other.fetchCountByHopCount[index]);
        other.volumeByType.forEach((type, volume) -> addVolume(type, volume.messageCount, volume.byteCount));
    }

    public long getDialCount() {
        return dialCount;
    }

    /** The fetch requests that readers sealed, hedges and confirmations included. */
    public long getTracedFetchCount() {
        return tracedFetchCount;
    }

    /** The traced fetches whose key reached the reader itself or the first node of one of its tunnels. */
    public long getLinkedFetchCount() {
        return linkedFetchCount;
    }

    /** Requests for a key that no sealed fetch caused. The trace check cannot vouch for them, so 0 is expected. */
    public long getUntracedRequestCount() {
        return untracedRequestCount;
    }

    /** Uploaded repair traffic: copies and reconciliation, with packet headers and retransmissions. */
    public long getRepairBytes() {
        return repairBytes;
    }

    /** The work that was queued on shared cores. */
    public long getCpuNanos() {
        return cpuNanos;
    }

    /** The largest share of its uplink that any node spent on repair copies in an interval of 10 s. */
    public double getMaxRepairShare() {
        return maxRepairShare;
    }

    /** As {@link #getMaxRepairShare}, for the copies that were not pulled as critical. */
    public double getMaxRoutineRepairShare() {
        return maxRoutineRepairShare;
    }

    /** Messages that a full uplink queue refused. */
    public long getRefusedMessageCount() {
        return refusedMessageCount;
    }

    /** The mean number of links from the exit to the node that served a chunk. */
    public double getMeanHopCount() {
        long hopSum = IntStream.rangeClosed(0, MAX_HOP_COUNT)
                .mapToLong(hopCount -> hopCount * fetchCountByHopCount[hopCount])
                .sum();
        return (double) hopSum / Math.max(1, Arrays.stream(fetchCountByHopCount).sum());
    }

    public int getMaxHopCount() {
        return IntStream.rangeClosed(0, MAX_HOP_COUNT)
                .filter(hopCount -> fetchCountByHopCount[hopCount] > 0)
                .max()
                .orElse(0);
    }

    /** Message counts by the simple name of the innermost type: the operation, query, answer or message. */
    public SortedMap<String, Long> getMessageCountByType() {
        return summarizeVolumes(volume -> volume.messageCount);
    }

    /** Encoded bytes, without packet headers, by the types of {@link #getMessageCountByType}. */
    public SortedMap<String, Long> getByteCountByType() {
        return summarizeVolumes(volume -> volume.byteCount);
    }

    void recordSend(Message message, int sizeBytes, boolean accepted) {
        if (accepted) {
            addVolume(getInnermostType(message), 1, sizeBytes);
        } else {
            refusedMessageCount++;
        }
    }

    void recordRepairShare(double share, double routineShare) {
        maxRepairShare = Math.max(maxRepairShare, share);
        maxRoutineRepairShare = Math.max(maxRoutineRepairShare, routineShare);
    }

    void recordHopCount(int hopCount) {
        fetchCountByHopCount[Math.min(hopCount, MAX_HOP_COUNT)]++;
    }

    private void addVolume(Class<?> type, long messageCount, long byteCount) {
        Volume volume = volumeByType.computeIfAbsent(type, _ -> new Volume());
        volume.messageCount += messageCount;
        volume.byteCount += byteCount;
    }

    private SortedMap<String, Long> summarizeVolumes(ToLongFunction<Volume> measure) {
        SortedMap<String, Long> sums = new TreeMap<>();
        volumeByType.forEach(
                (type, volume) -> sums.merge(type.getSimpleName(), measure.applyAsLong(volume), Long::sum));
        return sums;
    }

    private static Class<?> getInnermostType(Message message) {
        if (message instanceof Message.Request request) {
            return (request.query() instanceof Query.Route route ? route.operation() : request.query()).getClass();
        }
        return (message instanceof Message.Response response ? response.answer() : message).getClass();
    }

    private static final class Volume {
        long messageCount;
        long byteCount;
    }
}
