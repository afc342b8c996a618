package org.zinder.zircon.core.egress;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Member;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.model.TrafficSource;

class SparseFlowsTest {
    private final SparseFlows flows = new SparseFlows();

    @Test
    void onlyTheFirstChunkOfAFlowSkipsALongBacklog() {
        assertThat(IntStream.range(0, 20).filter(_ -> flows.recordChunk(createSource(1), 0)))
                .isEmpty();

        assertThat(flows.recordChunk(createSource(2), 0)).isTrue();
        assertThat(flows.recordChunk(createSource(2), 0)).isFalse();
    }

    @Test
    void sourceWithEverNewFlowsSkipsOnceInSeventeenChunks() {
        assertThat(IntStream.range(0, 170).filter(flowId -> flows.recordChunk(createSource(1), flowId)))
                .hasSize(10);
    }

    private static TrafficSource createSource(int number) {
        return TrafficSource.of(
                new Member(new NodeId(number, number), Role.VOLUNTEER, Color.RED),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 1));
    }
}
