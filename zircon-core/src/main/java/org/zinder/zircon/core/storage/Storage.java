package org.zinder.zircon.core.storage;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.ChunkStore;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.NodeSettings;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.link.Neighbor;
import org.zinder.zircon.core.link.Responder;
import org.zinder.zircon.core.link.Uplinks;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.message.StorageAnswer.KeyState;
import org.zinder.zircon.core.message.StorageNotice;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.Locations;
import org.zinder.zircon.core.model.SignedChunk;
import org.zinder.zircon.core.model.StampedChunk;
import org.zinder.zircon.core.placement.NeighborClient;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.NodeSets;
import org.zinder.zircon.core.placement.ReplicaPoll;
import org.zinder.zircon.core.placement.ViewTracker;
import org.zinder.zircon.core.repair.OperationRouter;
import org.zinder.zircon.core.repair.Repair;
import org.zinder.zircon.core.repair.RepairContext;
import org.zinder.zircon.core.repair.Uploader;
import org.zinder.zircon.core.ring.RingView;
import org.zinder.zircon.core.support.Counters;

/** The entry point of the storage protocols. */
public final class Storage {
    /** Each open insert queues k - 1 copies on the uplink, so further ones wait their turn, holding one chunk each. */
    private static final int MAX_OPEN_INSERTS = 6;

    /** More are refused at once. */
    private static final int MAX_WAITING_INSERTS = 48;
    /** Behind more copies than the uplink sends in this time, a retry through another color is faster than waiting. */
    private static final int MAX_INSERT_BACKLOG_SECONDS = 3;

    private final Host host;
    private final Counters counters;
    private final ViewTracker views;
    private final Repair repair;
    private final Uploader uploader;
    private final QueryHandler handler;
    private final NeighborClient client = this::request;
    private final Deque<Runnable> waitingInserts = new ArrayDeque<>(0);
    private int openInsertCount;

    public Storage(Host host, NodeSettings settings, RingView ring, OperationRouter router, Counters counters) {
        this.host = host;
        this.counters = counters;
        this.views = new ViewTracker(host.scheduler(), settings, ring);
        RepairContext context = new RepairContext(host, settings.repairPolicy(), views, client, router, counters);
        this.repair = new Repair(context, ring);
        this.uploader = new Uploader(context);
        this.handler = new QueryHandler(host, views, repair, counters);
    }

    public void start() {
        repair.start();
    }

    /** Called after any change of the ring neighbors, the ring position, the settled flag or the size test. */
    public void onRingChanged() {
        repair.onRingChanged();
    }

    /** Called at every greedy hop of a fetch. Calls back with null, possibly inside this call, if it has no copy. */
    public void readLocalChunk(ChunkKey key, Consumer<@Nullable Chunk> callback) {
        counters.increment(Counters.Event.ROUTED_FETCHES);
        if (views.getView().isNear(key.getLocation())) {
            handler.readChunk(
                    key, answer -> callback.accept(answer instanceof FetchResult.Found(Chunk chunk) ? chunk : null));
        } else {
            callback.accept(null);
        }
    }

    /**
     * A coordinator uploads k - 1 copies, so this node takes that role from closer nodes of its color that are all much
     * slower. It must see the whole replica set.
     */
    public boolean shouldCoordinateInsert(ChunkKey key) {
        NeighborView view = views.getView();
        long location = key.getLocation();
        long ownDistance = Locations.getDistance(view.getSelf().getLocation(), location);
        int ownUplink = host.transport().getUplinkBytesPerSecond();
        long closer = view.getOwnColorNodes()
                & view.selectNodes(
                        neighbor -> Locations.getDistance(neighbor.getMember().getLocation(), location) < ownDistance);
        long slower = view.selectNodes(neighbor -> Uplinks.isMuchSlower(neighbor.getUplinkBytesPerSecond(), ownUplink));
        return closer != 0
                && (closer & ~slower) == 0
                && isResponsibleFor(key)
                && view.getPlacement(location).isReplicaSetVisible();
    }

    /**
     * Runs an operation for which this node knows no closer responsive node of {@code allowedColors}. Calls back
     * exactly once. A fetch sends nothing to nodes of other colors.
     */
    public void coordinate(Operation.OnChunk operation, ColorSet allowedColors, Consumer<Answer> callback) {
        switch (operation) {
            case Operation.Fetch(ChunkKey key)
            when SignedChunk.isSeriesOrHintKey(key) -> {
                counters.increment(Counters.Event.COORDINATED_FETCHES);
                new SeriesCoordinator(host.scheduler(), client, views, key, allowedColors, callback).start();
            }
            case Operation.Fetch(ChunkKey key) -> {
                counters.increment(Counters.Event.COORDINATED_FETCHES);
                new FetchCoordinator(host.scheduler(), client, views, key, allowedColors, callback)
                        .start(repair.findListedHolders(key));
            }
            case Operation.Insert(StampedChunk stampedChunk) -> insertChunk(stampedChunk, callback);
            case Operation.CountReplicas count -> countReplicas(count, callback);
        }
    }

    /** The sender is a volunteer or a publisher, but need not be a ring neighbor of this node. */
    public void handleQuery(Neighbor sender, StorageQuery query, Responder responder) {
        switch (query) {
            case StorageQuery.Pull pull -> uploader.handlePull(sender, pull, responder);
            case StorageQuery.Compare compare -> uploader.handleCompare(sender, compare, responder);
            default ->
                answerQuery(
                        query,
                        false,
                        answer -> responder.respond(
                                answer,
                                answer instanceof FetchResult.Found ? TrafficClass.FETCH : TrafficClass.CONTROL));
        }
    }

    public void handleNotice(Neighbor sender, StorageNotice notice) {
        switch (notice) {
            case StorageNotice.Range(long radius) -> repair.onRadiusReported(sender, radius);
        }
    }

    public StorageStatus getStatus() {
        ChunkStore store = host.chunkStore();
        return new StorageStatus(
                repair.isSynced(),
                views.getView().getRadius(NeighborView.SELF_INDEX) != NeighborView.UNLIMITED_RADIUS,
                store.getChunkCount(),
                store.getUsedBytes(),
                store.getCapacityBytes(),
                repair.getBacklogCount());
    }

    private void insertChunk(StampedChunk stampedChunk, Consumer<Answer> callback) {
        ChunkKey key = stampedChunk.getKey();
        if (waitingInserts.size() >= MAX_WAITING_INSERTS
                || estimateInsertBacklogSeconds() > MAX_INSERT_BACKLOG_SECONDS
                || !isResponsibleFor(key)
                || !handler.verifyStamp(stampedChunk)) {
            callback.accept(FetchResult.RETRY_LATER);
            return;
        }
        waitingInserts.addLast(() -> startInsert(stampedChunk, callback));
        startWaitingInserts();
    }

    private double estimateInsertBacklogSeconds() {
        double bytesPerInsert = (views.getView().getReplicaCount() - 1.0) * Chunk.SIZE_BYTES;
        return (openInsertCount + waitingInserts.size())
                * bytesPerInsert
                / Math.max(1, host.transport().getUplinkBytesPerSecond());
    }

    private void startWaitingInserts() {
        while (openInsertCount < MAX_OPEN_INSERTS && !waitingInserts.isEmpty()) {
            waitingInserts.removeFirst().run();
        }
    }

    private void startInsert(StampedChunk stampedChunk, Consumer<Answer> callback) {
        counters.increment(Counters.Event.COORDINATED_INSERTS);
        openInsertCount++;
        new InsertCoordinator(host.scheduler(), client, views.getView(), stampedChunk, count -> {
                    openInsertCount--;
                    callback.accept(createCountAnswer(stampedChunk.getKey(), count));
                    startWaitingInserts();
                })
                .start();
    }

    private void countReplicas(Operation.CountReplicas count, Consumer<Answer> callback) {
        ChunkKey key = count.key();
        if (!isResponsibleFor(key)) {
            callback.accept(FetchResult.RETRY_LATER);
            return;
        }
        NeighborView view = views.getView();
        long polled = view.getPlacement(key.getLocation()).getNeighborhood() & view.getNodes(count.polledColors());
        ReplicaPoll.start(
                client,
                view,
                polled,
                key,
                count.committedOnly() ? KeyState.COMMITTED::equals : KeyState::isReplica,
                holders -> callback.accept(createCountAnswer(key, ReplicaPoll.countByColor(view, holders))));
    }

    /** The node may have been cut off while it waited for the confirmations. */
    private Answer createCountAnswer(ChunkKey key, Answer.ReplicaCount count) {
        return isResponsibleFor(key) ? count : FetchResult.RETRY_LATER;
    }

    private boolean isResponsibleFor(ChunkKey key) {
        NeighborView view = views.getView();
        return views.isAuthoritative()
                && view.isNear(key.getLocation())
                && NodeSets.contains(view.getPlacement(key.getLocation()).getNeighborhood(), NeighborView.SELF_INDEX);
    }

    private void request(
            NeighborView view, int index, StorageQuery query, Duration timeout, Consumer<Answer> callback) {
        if (index == NeighborView.SELF_INDEX) {
            host.scheduler().schedule(0, () -> answerQuery(query, true, callback));
        } else {
            TrafficClass trafficClass =
                    query instanceof StorageQuery.Store ? TrafficClass.INSERT : TrafficClass.CONTROL;
            view.getNeighbor(index).request(query, trafficClass, timeout, callback);
        }
    }

    private void answerQuery(StorageQuery query, boolean local, Consumer<Answer> callback) {
        switch (query) {
            case StorageQuery.Store(StampedChunk stampedChunk) -> handler.storeChunk(stampedChunk, local, callback);
            case StorageQuery.Probe(ChunkKey key) -> handler.probeKey(key, callback);
            case StorageQuery.Verify(ChunkKey key) -> handler.verifyCopy(key, callback);
            case StorageQuery.Read(ChunkKey key) -> handler.readChunk(key, callback);
            case StorageQuery.ReadNewer readNewer -> handler.readNewerChunk(readNewer, callback);
            case StorageQuery.Pull _, StorageQuery.Compare _ ->
                throw new IllegalArgumentException("repair queries are sent to neighbors only");
        }
    }
}
