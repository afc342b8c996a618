package org.zinder.zircon.testbed.simulation;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.message.Query;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.core.message.TunnelMessage;
import org.zinder.zircon.core.model.ChunkKey;

/**
 * Follows one fetch request by causality and checks the {@code unlinkable} invariant on it. The check uses no color: it
 * compares the nodes to which the reader has handed a tunnel with the nodes that receive the key. A chunk retraces the
 * path of its key, so the same comparison covers the chunk and the serving node.
 *
 * @param hopCount the number of links that the key has crossed since the exit
 */
record FetchTrace(Origin origin, int hopCount) {
    /** Starts a trace when a reader seals a fetch, and records its length when the exit seals the chunk. */
    static @Nullable FetchTrace traceSeal(NodeProcess process, TunnelMessage message) {
        if (message instanceof TunnelMessage.Submit submit && submit.operation() instanceof Operation.Fetch fetch) {
            process.shard.statistics.tracedFetchCount++;
            return new FetchTrace(
                    new Origin(
                            fetch.key(), process.node.getAddressHandlers(), process.getNanoTime(), new AtomicBoolean()),
                    0);
        }
        FetchTrace current = process.shard.currentTrace;
        if (current != null
                && message instanceof TunnelMessage.Result result
                && result.answer() instanceof FetchResult.Found found
                && found.chunk().getKey().equals(current.origin.key)) {
            process.shard.statistics.recordHopCount(current.hopCount);
        }
        return null;
    }

    /** Continues the trace of an opened frame at the exit, which now knows the key. */
    static void traceOpen(NodeProcess process, @Nullable FetchTrace trace) {
        process.shard.currentTrace = trace;
        if (trace != null) {
            process.receivedTraces.addTrace(trace, process.getNanoTime());
            trace.checkKeyReceiver(process.node, process.shard.statistics);
        }
    }

    /** Checks a message that {@code sender} sends, and returns the trace that its delivery runs under. */
    static @Nullable FetchTrace traceSend(NodeProcess sender, SimulatedNode receiver, Message message) {
        if (!(message instanceof Message.Request request)) {
            return sender.shard.currentTrace;
        }
        if (request.query() instanceof Query.OpenTunnel open) {
            SimulatedCryptography.noteOfferSent(open.handshakeOffer(), sender.node, receiver);
        }
        ChunkKey key = findFetchedKey(request.query());
        if (key == null) {
            // Inserts and repair probe too, so a probe without a trace is no gap in the check.
            if (request.query() instanceof StorageQuery.Probe probe
                    && sender.receivedTraces.findTrace(probe.key()) instanceof FetchTrace probing) {
                probing.checkKeyReceiver(receiver, sender.shard.statistics);
            }
            return null;
        }
        FetchTrace current = sender.receivedTraces.findTrace(key);
        if (current == null) {
            sender.shard.statistics.untracedRequestCount++;
            return null;
        }
        current.checkKeyReceiver(receiver, sender.shard.statistics);
        return new FetchTrace(current.origin, current.hopCount + 1);
    }

    private static @Nullable ChunkKey findFetchedKey(Query query) {
        if (query instanceof StorageQuery.Read read) {
            return read.key();
        }
        return query instanceof Query.Route route && route.operation() instanceof Operation.Fetch fetch
                ? fetch.key()
                : null;
    }

    private void checkKeyReceiver(SimulatedNode receiver, TrafficStatistics statistics) {
        if (origin.addressHandlers.contains(receiver) && origin.linked.compareAndSet(false, true)) {
            statistics.linkedFetchCount++;
        }
    }

    /** {@code addressHandlers} is the reader and the first nodes of its tunnels. */
    record Origin(ChunkKey key, List<SimulatedNode> addressHandlers, long startNanos, AtomicBoolean linked) {}
}
