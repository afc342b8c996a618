package org.zinder.zircon.testbed.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.testbed.impairment.NodeConditions;

/**
 * One node's upload capacity. Control messages and single packets pass at once and charge their time to the chunks that
 * wait. Chunks go one at a time, by strict priority of class and round-robin among the links of a class.
 */
final class Uplink {
    /** A link refuses a chunk while this many bytes of the same class wait on it. */
    static final int MAX_QUEUED_BYTES_PER_LINK_AND_CLASS = 1 << 20;

    /** The uplink refuses a small message while the earlier ones need longer than this. */
    private static final long MAX_SMALL_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

    final double lossBurstLength;

    private final NodeProcess process;
    private final double nanosPerByte;

    /** The links with waiting chunks: by class, and within a class in the order of their turns. */
    private final List<Flow> flows = new ArrayList<>();

    private long smallBusyUntilNanos;
    private long busyUntilNanos;
    private long repairBytes;

    Uplink(NodeProcess process) {
        this.process = process;
        NodeConditions conditions = process.node.getConditions();
        this.nanosPerByte = 1e9 / conditions.uplinkBytesPerSecond();
        this.lossBurstLength = conditions.meanLossBurstLength();
    }

    /** Returns false if the queue is full. */
    boolean enqueue(SimulatedLink link, Delivery delivery) {
        long nowNanos = process.getNanoTime();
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
        Flow flow = findOrAddFlow(link, delivery.trafficClass);
        if (flow.queuedBytes >= MAX_QUEUED_BYTES_PER_LINK_AND_CLASS) {
            return false;
        }
        flow.deliveries.add(delivery);
        flow.addQueuedBytes(delivery.sizeBytes);
        return true;
    }

    /** The bytes of {@link TrafficClass#REPAIR} that this process has sent, with headers and retransmissions. */
    long getRepairBytes() {
        return repairBytes;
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
        long durationNanos = chargeTransmission(link, delivery);
        busyUntilNanos = Math.max(busyUntilNanos, process.getNanoTime()) + durationNanos;
        delivery.serializationNanos = (int) durationNanos;
        link.propagate(delivery, busyUntilNanos);
    }

    private long chargeTransmission(SimulatedLink link, Delivery delivery) {
        double wireBytes = PacketModel.getWireBytes(delivery.sizeBytes) / (1 - link.getLossRate());
        if (delivery.trafficClass == TrafficClass.REPAIR) {
            repairBytes += (long) wireBytes;
        }
        return (long) (wireBytes * nanosPerByte);
    }

    private void transmitNextChunk() {
        flows.removeIf(flow -> flow.link.isClosed());
        if (flows.isEmpty()) {
            return;
        }
        Flow flow = flows.removeFirst();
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

    private Flow findOrAddFlow(SimulatedLink link, TrafficClass trafficClass) {
        for (Flow flow : flows) {
            if (flow.link == link && flow.trafficClass == trafficClass) {
                return flow;
            }
        }
        Flow flow = new Flow(link, trafficClass);
        addFlow(flow);
        return flow;
    }

    private void addFlow(Flow flow) {
        int index = flows.size();
        while (index > 0 && flows.get(index - 1).trafficClass.compareTo(flow.trafficClass) > 0) {
            index--;
        }
        flows.add(index, flow);
    }

    private static final class Flow {
        final SimulatedLink link;
        final TrafficClass trafficClass;
        final Queue<Delivery> deliveries = new ArrayDeque<>(4);
        int queuedBytes;

        Flow(SimulatedLink link, TrafficClass trafficClass) {
            this.link = link;
            this.trafficClass = trafficClass;
        }

        void addQueuedBytes(int sizeBytes) {
            queuedBytes += sizeBytes;
            link.queuedBytes += sizeBytes;
        }
    }
}
