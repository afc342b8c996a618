package org.zinder.zircon.core.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.message.StorageQuery;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.placement.FakeNeighbor;

class PullQueueTest {
    private final PullQueue queue = new PullQueue();

    @Test
    void lowestPriorityIsServedFirst() {
        List.of(9, 4, 11, 6).forEach(priority -> addPull(priority, priority));

        assertThat(pollPriorities(4)).containsExactly(4, 6, 9, 11);
        assertThat(queue.pollEntry()).isNull();
    }

    @Test
    void senderWithFalsePrioritiesDoesNotStarveOthers() {
        addPull(1, 11);
        for (int count = 0; count < 5; count++) {
            addPull(2, 0);
        }

        assertThat(pollPriorities(6)).containsExactly(0, 0, 0, 11, 0, 0);
    }

    private void addPull(int senderIndex, int priority) {
        Member sender = new Member(new NodeId(senderIndex, 0), Role.VOLUNTEER, Color.RED);
        StorageQuery.Pull pull = new StorageQuery.Pull(new ChunkKey(1, 2, 3, 4), priority, false);
        queue.addEntry(new PullQueue.Entry(new FakeNeighbor(sender), pull, (_, _) -> {}, 0));
    }

    private List<Integer> pollPriorities(int count) {
        return Stream.generate(
                        () -> Objects.requireNonNull(queue.pollEntry()).pull().priority())
                .limit(count)
                .toList();
    }
}
