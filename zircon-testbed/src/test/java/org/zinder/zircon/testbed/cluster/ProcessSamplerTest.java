package org.zinder.zircon.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProcessSamplerTest {
    @Test
    void udpDropsAreSelectedByProtocolAndColumnName() {
        List<String> lines = List.of(
                "Udp: InDatagrams NoPorts InErrors OutDatagrams RcvbufErrors SndbufErrors InCsumErrors",
                "Udp: 1 2 3 4 5 6 7",
                "UdpLite: InDatagrams NoPorts InErrors OutDatagrams RcvbufErrors SndbufErrors InCsumErrors",
                "UdpLite: 0 0 0 0 0 0 0");

        assertThat(ProcessSampler.parseUdpDrops(lines))
                .isEqualTo(Map.of("udp_receive_drops", 5L, "udp_send_drops", 6L));
    }
}
