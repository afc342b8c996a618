package org.zinder.zircon.testbed.simulation.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.testbed.simulation.SimulatedNetwork;

/** Fetches every chunk that either side of a partition acknowledged, at the end of a run. */
final class FinalReadBack {
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final Duration FETCH_INTERVAL = Duration.ofMillis(20);
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(10);

    private final List<ChunkKey> acknowledgedKeys = new ArrayList<>();

    void addRequest(UserRequest request) {
        acknowledgedKeys.addAll(request.acknowledgedKeys);
    }

    int getAcknowledgedCount() {
        return acknowledgedKeys.size();
    }

    /** The keys that none of three random readers found. */
    List<ChunkKey> findUnreadableKeys(SimulatedNetwork network, Population population) {
        List<ChunkKey> remainingKeys = new ArrayList<>(acknowledgedKeys);
        Set<ChunkKey> foundKeys = ConcurrentHashMap.newKeySet();
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            for (ChunkKey key : remainingKeys) {
                ChunkSession session = population
                        .drawReader(network.getRandom())
                        .getProtocolNode()
                        .getSharedSession();
                session.fetch(key, ChunkSession.Urgency.INTERACTIVE, result -> {
                    if (result instanceof FetchResult.Found) {
                        foundKeys.add(key);
                    }
                });
                network.runFor(FETCH_INTERVAL);
            }
            network.runFor(ANSWER_TIMEOUT);
            remainingKeys.removeAll(foundKeys);
        }
        return remainingKeys;
    }
}
