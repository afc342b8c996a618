package org.zinder.zircon.testbed.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.Transport;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.model.ChunkKey;

/** The timers of a suspended node stop, so it resumes with the evidence that it had before. */
class ResumedReplicaTest {
    private boolean mayHaveStaleLinks;

    @Test
    void replicasDenyNoKeyUntilTheirLinksAreVerified() {
        try (Archive archive = new Archive(1, 20, network -> {
            network.useSingleShard();
            network.setHostWrapper((_, host) -> wrapHost(host));
        })) {
            ChunkKey key = archive.createChunk().getKey();

            mayHaveStaleLinks = true;
            assertThat(archive.network.fetch(archive.drawNode(), key)).isEqualTo(FetchResult.RETRY_LATER);

            mayHaveStaleLinks = false;
            assertThat(archive.network.fetch(archive.drawNode(), key)).isEqualTo(FetchResult.NOT_FOUND);
        }
    }

    private Host wrapHost(Host host) {
        Transport transport = (Transport) Proxy.newProxyInstance(
                Transport.class.getClassLoader(),
                new Class<?>[] {Transport.class},
                (_, method, arguments) -> method.getName().equals("mayHaveStaleLinks")
                        ? (Object) mayHaveStaleLinks
                        : method.invoke(host.transport(), arguments));
        return new Host(
                host.scheduler(), host.random(), transport, host.cryptography(), host.chunkStore(), host.stateStore());
    }
}
