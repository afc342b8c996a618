package org.zinder.zircon.testbed.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.host.ChunkStore;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.testbed.simulation.MemoryChunkStore;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

class ScrubRestartTest {
    private static final int MAX_START_COUNT = 50;

    /** Each start reads one sample, so the restarts end when the node has made as many reads as it has chunks. */
    @Test
    void samplesOfConsecutiveStartsCoverTheStore() {
        try (Archive archive = new Archive(1, 20)) {
            archive.preloadChunks(600);
            SimulatedNode node = archive.network.getNodes().getLast();
            MemoryChunkStore store = node.getChunkStore();
            Set<ChunkKey> unreadKeys = new HashSet<>();
            store.forEachKey(unreadKeys::add);
            node.setChunkStoreView((ChunkStore) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {ChunkStore.class}, (_, method, arguments) -> {
                        if (method.getName().equals("read")) {
                            unreadKeys.remove((ChunkKey) arguments[0]);
                        }
                        return method.invoke(store, arguments);
                    }));
            long finalReadCount = store.getReadCount() + store.getChunkCount();

            for (int startCount = 0; store.getReadCount() < finalReadCount; startCount++) {
                if (startCount == MAX_START_COUNT) {
                    throw new IllegalStateException("too few chunk reads in " + MAX_START_COUNT + " starts");
                }
                node.stop();
                node.start();
                archive.network.runFor(Duration.ofMinutes(1));
            }

            assertThat(unreadKeys.size())
                    .as("unread chunks of %d", store.getChunkCount())
                    .isZero();
        }
    }
}
