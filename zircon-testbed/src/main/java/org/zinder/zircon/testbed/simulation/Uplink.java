package org.zinder.zircon.testbed.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.StorageAnswer;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.StampedChunk;
import org.zinder.zircon.node.transport.ParityPolicy;
import org.zinder.zircon.testbed.impairment.NodeConditions;

/**
 * One node's upload capacity. Control messages and single packets pass at once and charge their time to the chunks that
 * wait. Chunks go one at a time, by priority of class and round-robin among the flows of a class.
 */
final class Uplink {
    /** A chunk is refused while this many bytes wait in its flow: one tunnel, or one class of a link. */
    static final int MAX_QUEUED_BYTES_PER_FLOW = 3 << 20;

    /** A chunk is refused while this many bytes wait in all flows. */
    static final int MAX_QUEUED_BYTES = 16 << 20;

    /** The transport paces at this share of the uplink. A chunk after an idle time leaves at the full rate. */
    static final double PACED_SHARE = 0.95;

    private static final long NO_TUNNEL = Long.MIN_VALUE;

    /** The uplink refuses a small message while the earlier ones need longer than this. */
    private static final long MAX_SMALL_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

    final double lossBurstLength;
    final RepairUploads repairUploads;

    private final NodeProcess process;
    private final double nanosPerByte;

    /** The flows with waiting chunks: by class, and within a class in the order of their turns. */
    private final List<Flow> flows = new ArrayList<>();

    private long smallBusyUntilNanos;
    private long busyUntilNanos;
    private int queuedBytes;
    private int contestedTurnCount;

    Uplink(NodeProcess process) {
        this.process = process;
        NodeConditions conditions = process.node.getConditions();
        this.nanosPerByte = 1e9 / conditions.uplinkBytesPerSecond();
        this.repairUploads = new RepairUploads(process);
        this.lossBurstLength = conditions.meanLossBurstLength();
    }

    /** Returns false if the queue is full. */
    boolean enqueue(SimulatedLink link, Delivery delivery) {
        long nowNanos = process.getNanoTime();
        if (delivery.message instanceof Message.Response response
                && repairUploads.takePull(link, response) instanceof RepairUploads.PendingPull pull
                && response.answer() instanceof StorageAnswer.Copy(StampedChunk copy)) {
            transmitCopy(link, delivery, pull, process.node.network.getChunkCostBytes(copy.getKey()));
            return true;
        }
        if (delivery.sizeBytes <= PacketModel.PAYLOAD_BYTES || delivery.trafficClass == TrafficClass.CONTROL) {
            return transmitSmall(link, delivery, nowNanos);
        }
        if (flows.isEmpty()) {
            if (busyUntilNanos <= Math.max(nowNanos, smallBusyUntilNanos)) {
                transmitChunk(link, delivery);
                return true;
            }
            process.schedule(busyUntilNanos - nowNanos, this::transmitNextChunk);
        }
        if (queuedBytes >= MAX_QUEUED_BYTES) {
            return false;
        }
        Flow flow = findOrAddFlow(link, delivery);
        if (flow.queuedBytes >= MAX_QUEUED_BYTES_PER_FLOW) {
            return false;
        }
        flow.deliveries.add(delivery);
        flow.addQueuedBytes(delivery.sizeBytes);
        return true;
    }

    private void transmitCopy(SimulatedLink link, Delivery delivery, RepairUploads.PendingPull pull, long costBytes) {
        double chunkCount = (double) costBytes / Chunk.SIZE_BYTES;
        double wireBytes = chunkCount * getWireBytes(link, delivery);
        long departureNanos = repairUploads.addCopy(pull, (long) (wireBytes * nanosPerByte));
        // An unpaced copy may wait for minutes. It counts, and survives a crash, only once it has left.
        process.schedule(departureNanos - process.getNanoTime(), () -> {
            process.node.addRepairBytes((long) wireBytes);
            link.propagate(delivery, process.getNanoTime());
        });
    }

    private boolean transmitSmall(SimulatedLink link, Delivery delivery, long nowNanos) {
        if (smallBusyUntilNanos - nowNanos > MAX_SMALL_BACKLOG_NANOS) {
            return false;
        }
        long durationNanos = chargeTransmission(link, delivery);
        smallBusyUntilNanos = Math.max(smallBusyUntilNanos, nowNanos) + durationNanos;
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + durationNanos;
        link.propagate(delivery, smallBusyUntilNanos);
        return true;
    }

    private void transmitChunk(SimulatedLink link, Delivery delivery) {
        delivery.parityGroupSize = link.chargeParity(delivery.sizeBytes, ParityPolicy.getGroupSize(queuedBytes));
        long durationNanos = chargeTransmission(link, delivery);
        long earliestNanos = process.getNanoTime() + repairUploads.yieldUplink(durationNanos);
        long startNanos = Math.max(busyUntilNanos, earliestNanos);
        busyUntilNanos = startNanos + (long) (durationNanos / PACED_SHARE);
        delivery.serializationNanos = (int) durationNanos;
        link.propagate(delivery, startNanos + durationNanos);
    }

    private double getWireBytes(SimulatedLink link, Delivery delivery) {
        return PacketModel.getWireBytes(delivery.sizeBytes, delivery.parityGroupSize) / (1 - link.getLossRate());
    }

    private long chargeTransmission(SimulatedLink link, Delivery delivery) {
        double wireBytes = getWireBytes(link, delivery);
        if (delivery.trafficClass != TrafficClass.CONTROL
                && delivery.message instanceof Message.Response response
                && response.answer() instanceof StorageAnswer.Comparison) {
            process.node.addRepairBytes((long) wireBytes);
        }
        return (long) (wireBytes * nanosPerByte);
    }

    private void transmitNextChunk() {
        while (!flows.isEmpty() && flows.getFirst().link.isClosed()) {
            queuedBytes -= flows.removeFirst().queuedBytes;
        }
        if (flows.isEmpty()) {
            return;
        }
        Flow flow = flows.remove(selectFlowIndex());
        Delivery delivery = flow.deliveries.remove();
        flow.addQueuedBytes(-delivery.sizeBytes);
        transmitChunk(flow.link, delivery);
        if (!flow.deliveries.isEmpty()) {
            addFlow(flow);
        }
        if (!flows.isEmpty()) {
            process.schedule(busyUntilNanos - process.getNanoTime(), this::transmitNextChunk);
        }
    }

    /** Of each cycle of turns, the last is guaranteed to inserts and the one before it to repair. */
    private int selectFlowIndex() {
        if (flows.getFirst().trafficClass == flows.getLast().trafficClass) {
            return 0;
        }
        contestedTurnCount = (contestedTurnCount + 1) % TrafficClass.TURNS_PER_GUARANTEED_TURN;
        if (contestedTurnCount != 0 && contestedTurnCount != TrafficClass.TURNS_PER_GUARANTEED_TURN - 1) {
            return 0;
        }
        TrafficClass guaranteed = contestedTurnCount == 0 ? TrafficClass.INSERT : TrafficClass.REPAIR;
        for (int index = 0; index < flows.size(); index++) {
            if (flows.get(index).trafficClass == guaranteed
                    && !flows.get(index).link.isClosed()) {
                return index;
            }
        }
        return 0;
    }

    private Flow findOrAddFlow(SimulatedLink link, Delivery delivery) {
        TrafficClass trafficClass = delivery.trafficClass;
        long tunnelKey = delivery.message instanceof Message.TunnelFrame frame
                ? 2L * frame.tunnelId() + (frame.towardExit() ? 1 : 0)
                : NO_TUNNEL;
        for (Flow flow : flows) {
            if (flow.link == link && flow.trafficClass == trafficClass && flow.tunnelKey == tunnelKey) {
                return flow;
            }
        }
        Flow flow = new Flow(link, trafficClass, tunnelKey);
        addFlow(flow);
        return flow;
    }

    int countFetchFlows() {
        int count = 0;
        while (count < flows.size() && flows.get(count).trafficClass == TrafficClass.FETCH) {
            count++;
        }
        return count;
    }

    private void addFlow(Flow flow) {
        int index = flows.size();
        while (index > 0 && flows.get(index - 1).trafficClass.compareTo(flow.trafficClass) > 0) {
            index--;
        }
        flows.add(index, flow);
    }

    private final class Flow {
        final SimulatedLink link;
        final TrafficClass trafficClass;
        final long tunnelKey;
        final Queue<Delivery> deliveries = new ArrayDeque<>(4);
        int queuedBytes;

        Flow(SimulatedLink link, TrafficClass trafficClass, long tunnelKey) {
            this.link = link;
            this.tunnelKey = tunnelKey;
            this.trafficClass = trafficClass;
        }

        void addQueuedBytes(int sizeBytes) {
            queuedBytes += sizeBytes;
            link.queuedBytes += sizeBytes;
            Uplink.this.queuedBytes += sizeBytes;
        }
    }
}
