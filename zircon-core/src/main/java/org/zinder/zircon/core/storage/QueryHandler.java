package org.zinder.zircon.core.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.insert.StampAdmission;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.StorageAnswer;
import org.zinder.zircon.core.message.StorageAnswer.KeyState;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.SignedChunk;
import org.zinder.zircon.core.model.StampedChunk;
import org.zinder.zircon.core.placement.NeighborView;
import org.zinder.zircon.core.placement.ViewTracker;
import org.zinder.zircon.core.repair.Repair;
import org.zinder.zircon.core.support.Counters;

/** Answers queries about single chunks from this node's store, for neighbors and for its own coordinators. */
final class QueryHandler {
    /** Queries past these limits are refused at once. A pending write holds a chunk in memory. */
    private static final int MAX_OPEN_READS = 1024;

    private static final int MAX_OPEN_WRITES = 256;

    /** An honest signer has about one chunk for each step. A longer series is read by several queries. */
    private static final int MAX_LISTED_SERIES_KEYS = 4 * SignedChunk.STEP_COUNT;

    private final Host host;
    private final ViewTracker views;
    private final Repair repair;
    private final StampAdmission stamps;
    private final Counters counters;

    /** One entry for each open write. An insert may be acknowledged before a slow write ends. */
    private final List<ChunkKey> openWriteKeys = new ArrayList<>(0);

    private int openReadCount;

    QueryHandler(Host host, ViewTracker views, Repair repair, StampAdmission stamps, Counters counters) {
        this.host = host;
        this.views = views;
        this.repair = repair;
        this.stamps = stamps;
        this.counters = counters;
    }

    /** Calls back, possibly inside this call, with {@link StorageAnswer.Stored} only after the fsync. */
    void storeChunk(StampedChunk stampedChunk, boolean stampVerified, Consumer<Answer> callback) {
        ChunkKey key = stampedChunk.getKey();
        if (!(stampVerified || verifyStamp(stampedChunk))) {
            repair.onStampRefused(key);
            callback.accept(FetchResult.RETRY_LATER);
            return;
        }
        if (openWriteKeys.size() >= MAX_OPEN_WRITES || getStoredKeyState(key) != KeyState.COMMITTED) {
            callback.accept(refuseInsert(key));
            return;
        }
        openWriteKeys.add(key);
        repair.writeChunk(stampedChunk, written -> {
            openWriteKeys.remove(key);
            callback.accept(written ? new StorageAnswer.Stored() : refuseInsert(key));
        });
    }

    private Answer refuseInsert(ChunkKey key) {
        repair.onInsertRefused(key);
        return host.chunkStore().hasSpaceFor(key) || repair.isEvictionExpected()
                ? FetchResult.RETRY_LATER
                : new Answer.NetworkFull();
    }

    /** See {@link StampAdmission#combineProofs}. */
    StampedChunk combineProofs(StampedChunk stampedChunk) {
        return stamps.combineProofs(stampedChunk);
    }

    boolean verifyStamp(StampedChunk stampedChunk) {
        boolean valid = stamps.admitsChunk(stampedChunk);
        if (!valid) {
            counters.increment(Counters.Event.INVALID_STAMPS);
        }
        return valid;
    }

    void probeKey(ChunkKey key, Consumer<Answer> callback) {
        if (tryStartRead(callback)) {
            // A reconciliation may unlist a key that was pulled between the lookup and its callback.
            KeyState missingState = getMissingKeyState(key, key::equals);
            // Likewise, an eviction may end between them.
            KeyState storedState = getStoredKeyState(key);
            host.chunkStore().contains(key, stored -> {
                openReadCount--;
                KeyState state = missingState == KeyState.DENIED ? repair.getMissingKeyState(key) : missingState;
                callback.accept(stored ? storedState : state);
            });
        }
    }

    void verifyCopy(ChunkKey key, Consumer<Answer> callback) {
        // An eviction may end between the read and its callback.
        KeyState storedState = getStoredKeyState(key);
        readChunk(key, answer -> callback.accept(answer instanceof FetchResult.Found ? storedState : answer));
    }

    /** A signature is evidence that others can be shown, so only a chunk whose handoff needs one gets it. */
    void provePossession(ChunkKey key, Consumer<Answer> callback) {
        if (tryStartRead(callback)) {
            host.chunkStore().read(key, stored -> {
                openReadCount--;
                repair.checkStoreFaults();
                callback.accept(
                        stored != null && host.cryptography().verifyRetiredStamp(key, stored.stamp())
                                ? new StorageAnswer.PossessionProof(
                                        host.cryptography().signPossession(key))
                                : KeyState.UNKNOWN);
            });
        }
    }

    void readChunk(ChunkKey key, Consumer<Answer> callback) {
        if (SignedChunk.isHintKey(key)) {
            readNewerChunk(new StorageQuery.ReadNewer(key, SignedChunk.NO_VERSION), callback);
        } else if (tryStartRead(callback)) {
            host.chunkStore().read(key, stored -> {
                openReadCount--;
                repair.checkStoreFaults();
                callback.accept(stored == null ? KeyState.UNKNOWN : new FetchResult.Found(stored.chunk()));
            });
        }
    }

    void readNewerChunk(StorageQuery.ReadNewer query, Consumer<Answer> callback) {
        if (!tryStartRead(callback)) {
            return;
        }
        ChunkKey seriesKey = query.seriesKey();
        long knownLocation = seriesKey.getLocation() + SignedChunk.getStep(query.version());
        ChunkKey nextStepKey = new ChunkKey(knownLocation + 1, 0, seriesKey.word2(), seriesKey.word3());
        Predicate<ChunkKey> isNewer =
                key -> key.word1() > query.version() && key.equals(SignedChunk.getMemberKey(seriesKey, key.word1()));
        // As in probeKey, the state must hold both before and after the store's answer.
        KeyState missingState = repair.isOutranked(SignedChunk.getMemberKey(seriesKey, query.version()))
                ? KeyState.LISTED
                : getMissingKeyState(nextStepKey, isNewer);
        Arc arc = Arc.between(knownLocation, seriesKey.getLocation() + SignedChunk.STEP_COUNT - 1);
        host.chunkStore().listKeys(arc, MAX_LISTED_SERIES_KEYS, keys -> {
            openReadCount--;
            Optional<ChunkKey> newestKey =
                    keys.reversed().stream().filter(isNewer).findFirst();
            if (newestKey.isPresent()) {
                // A copy that cannot be read still shows that a newer chunk exists.
                readChunk(
                        newestKey.get(),
                        read -> callback.accept(read instanceof FetchResult.Found ? read : KeyState.LISTED));
            } else if (keys.size() == MAX_LISTED_SERIES_KEYS) {
                callback.accept(KeyState.UNKNOWN);
            } else {
                callback.accept(
                        missingState == KeyState.DENIED ? repair.getMissingKeyState(nextStepKey) : missingState);
            }
        });
    }

    /**
     * The node abstains instead of denying {@code key} while it writes a chunk whose key matches {@code isRequested}. It also
     * abstains right after a suspension, when no link has yet timed out to show that it may have missed inserts.
     */
    private KeyState getMissingKeyState(ChunkKey key, Predicate<ChunkKey> isRequested) {
        KeyState state = repair.getMissingKeyState(key);
        return state == KeyState.DENIED
                        && (openWriteKeys.stream().anyMatch(isRequested)
                                || host.transport().mayHaveStaleLinks())
                ? KeyState.UNKNOWN
                : state;
    }

    private boolean tryStartRead(Consumer<Answer> callback) {
        if (openReadCount >= MAX_OPEN_READS) {
            callback.accept(FetchResult.RETRY_LATER);
            return false;
        }
        openReadCount++;
        return true;
    }

    private KeyState getStoredKeyState(ChunkKey key) {
        NeighborView view = views.getView();
        if (!view.isNear(key.getLocation())) {
            return KeyState.DISTANT;
        }
        return view.getPlacement(key.getLocation()).getCandidates().contains(NeighborView.SELF_INDEX)
                        && !repair.isEvicting(key)
                ? KeyState.COMMITTED
                : KeyState.SURPLUS;
    }
}
