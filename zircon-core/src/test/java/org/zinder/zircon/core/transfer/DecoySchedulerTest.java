package org.zinder.zircon.core.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.Scheduler;
import org.zinder.zircon.core.link.LinkFixture;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.model.Color;

class DecoySchedulerTest {
    private final LinkFixture fixture = new LinkFixture();
    private final List<Peer> neighbors = new ArrayList<>();
    private final List<Runnable> pendingDecoys = new ArrayList<>();
    private final DecoyScheduler decoys = new DecoyScheduler(createHost(), null, Color.RED, () -> neighbors);

    @Test
    void smallDecoysDoNotDisplaceThatOfADocument() {
        for (int count = 0; count < 5; count++) {
            decoys.handleOffer(addNeighbor(Color.BLUE), new Message.DecoyOffer(1));
        }
        assertThat(pendingDecoys).hasSize(1);

        decoys.handleOffer(neighbors.getLast(), new Message.DecoyOffer(254));
        assertThat(pendingDecoys).hasSize(2);
    }

    @Test
    void oneNeighborCausesOneDecoyAtATime() {
        Peer neighbor = addNeighbor(Color.BLUE);
        for (int chunkCount : List.of(Integer.MAX_VALUE, 0, 16, 254)) {
            decoys.handleOffer(neighbor, new Message.DecoyOffer(chunkCount));
        }

        assertThat(pendingDecoys).hasSize(1);
    }

    @Test
    void offersOfPossibleGuardsAndOfDistantPeersAreIgnored() {
        decoys.handleOffer(addNeighbor(Color.RED), new Message.DecoyOffer(254));
        decoys.handleOffer(fixture.connect(fixture.addRemoteNode(Color.BLUE)), new Message.DecoyOffer(254));

        assertThat(pendingDecoys).isEmpty();
    }

    private Peer addNeighbor(Color color) {
        neighbors.add(fixture.connect(fixture.addRemoteNode(color)));
        return neighbors.getLast();
    }

    private Host createHost() {
        Scheduler recorder = new Scheduler() {
            @Override
            public long getNanoTime() {
                return 0;
            }

            @Override
            public Cancellable schedule(long delayNanos, Runnable task) {
                pendingDecoys.add(task);
                return () -> pendingDecoys.remove(task);
            }
        };
        Host host = fixture.host;
        return new Host(
                recorder, host.random(), host.transport(), host.cryptography(), host.chunkStore(), host.stateStore());
    }
}
