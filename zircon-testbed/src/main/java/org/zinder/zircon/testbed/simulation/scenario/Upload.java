package org.zinder.zircon.testbed.simulation.scenario;

import java.util.List;
import org.zinder.zircon.core.client.ChunkSession;
import org.zinder.zircon.core.client.InsertResult;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.testbed.simulation.SimulatedChunk;

/** Inserts the chunks of one file through its own session, the root last. It runs on the publisher's thread. */
final class Upload {
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final UserRequest request;
    private final List<ChunkKey> keys;
    private final ChunkSession session;

    Upload(UserRequest request, List<ChunkKey> keys) {
        this.request = request;
        this.keys = keys;
        this.session = request.reader.getProtocolNode().openSession();
    }

    void start() {
        keys.subList(0, keys.size() - 1).forEach(key -> insertChunk(key, 1));
    }

    private void insertChunk(ChunkKey key, int attemptCount) {
        session.insert(new SimulatedChunk(key), result -> {
            if (result == InsertResult.SAVED) {
                handleAcknowledgement(key);
            } else if (attemptCount < MAX_ATTEMPT_COUNT) {
                insertChunk(key, attemptCount + 1);
            } else {
                finish(false);
            }
        });
    }

    private void handleAcknowledgement(ChunkKey key) {
        request.acknowledgedKeys.add(key);
        int missingCount = keys.size() - request.acknowledgedKeys.size();
        if (missingCount == 1) {
            insertChunk(keys.getLast(), 1);
        } else if (missingCount == 0) {
            finish(true);
        }
    }

    private void finish(boolean succeeded) {
        request.finish(succeeded);
        session.close();
    }
}
