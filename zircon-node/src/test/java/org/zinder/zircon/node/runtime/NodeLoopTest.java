package org.zinder.zircon.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeLoopTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final NodeLoop loop = new NodeLoop(channel.eventLoop());
    private final List<String> events = new ArrayList<>();

    @Test
    void failingTaskIsCountedAndLaterTasksRun() {
        loop.schedule(0, () -> {
            throw new IllegalStateException();
        });
        loop.schedule(0, () -> events.add("later"));
        channel.runPendingTasks();

        assertThat(events).containsExactly("later");
        assertThat(loop.getFailedTaskCount()).isEqualTo(1);
    }

    @Test
    void cancelledTimerDoesNotRun() {
        loop.schedule(0, () -> events.add("cancelled")).cancel();
        loop.schedule(0, () -> events.add("kept"));
        channel.runPendingTasks();

        assertThat(events).containsExactly("kept");
    }

    @Test
    void stoppingOneNodeDropsOnlyItsTimers() {
        loop.schedule(0, () -> events.add("stopped node"));
        new NodeLoop(channel.eventLoop()).schedule(0, () -> events.add("other node"));
        loop.stop();
        channel.runPendingTasks();

        assertThat(events).containsExactly("other node");
    }
}
