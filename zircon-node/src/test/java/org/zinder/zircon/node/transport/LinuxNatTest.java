package org.zinder.zircon.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.node.identity.Authority;

/** Two hosts, each behind a masquerading router, in four network namespaces that reach nothing else. */
@EnabledOnOs(OS.LINUX)
class LinuxNatTest {
    private static final String CREATE_NETWORK = """
            for side in 1 2; do ip netns add $0-host$side; ip netns add $0-router$side; done
            ip -n $0-router1 link add wan type veth peer name wan netns $0-router2
            for side in 1 2; do
              host=$0-host$side router=$0-router$side
              ip -n $router link add lan type veth peer name lan netns $host
              ip -n $router address add 10.0.0.$side/24 dev wan
              ip -n $router address add 192.168.$side.1/24 dev lan
              ip -n $host address add 192.168.$side.2/24 dev lan
              ip -n $router link set wan up; ip -n $router link set lan up
              ip -n $host link set lan up; ip -n $host link set lo up
              ip -n $host route add default via 192.168.$side.1
              ip netns exec $router sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'
              ip netns exec $router nft 'table ip home {
                chain outbound { type nat hook postrouting priority 100; oifname wan masquerade; }
                chain unsolicited { type filter hook input priority 0; iifname wan drop; }
              }'
            done
            """;
    private static final String DELETE_NETWORK =
            "for name in host1 host2 router1 router2; do ip netns delete $0-$name || true; done";

    private final String prefix = "zircon-" + ProcessHandle.current().pid();
    private final Authority authority =
            Authority.createInMemory(List.of(InetSocketAddress.createUnresolved("localhost", 1)), 12);

    @TempDir
    Path directory;

    @Test
    @Timeout(180)
    void twoHostsBehindNatsLinkOnlyAfterAPunch() throws Exception {
        assumeTrue(
                runScript("unshare --net --mount nft add table ip probe") == 0,
                "network namespaces need root, iproute2 and nftables");
        Process acceptor = null;
        try {
            assertThat(runScript(CREATE_NETWORK)).isZero();
            acceptor = startPeer("host2", "10.0.0.1", "punch");
            assertThat(acceptor.inputReader(StandardCharsets.UTF_8).lines().anyMatch("listening"::equals))
                    .isTrue();
            assertThat(startPeer("host1", "10.0.0.2", "dial").waitFor()).isEqualTo(NatPeer.DIAL_FAILED);

            acceptor.getOutputStream().write('\n');
            acceptor.getOutputStream().flush();
            assertThat(startPeer("host1", "10.0.0.2", "dial").waitFor()).isZero();
        } finally {
            if (acceptor != null) {
                acceptor.destroyForcibly();
            }
            runScript(DELETE_NETWORK);
        }
    }

    private int runScript(String script) throws Exception {
        return new ProcessBuilder("sh", "-c", "set -e\n" + script, prefix)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start()
                .waitFor();
    }

    private Process startPeer(String host, String peerAddress, String action) throws IOException {
        Path invite = directory.resolve(host + "-" + System.nanoTime());
        authority.mintInvite(Role.VOLUNTEER).write(invite);
        List<String> command = new ArrayList<>(List.of("ip", "netns", "exec", prefix + "-" + host));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), NatPeer.class.getName()));
        command.addAll(List.of(invite.toString(), peerAddress, action));
        return new ProcessBuilder(command).redirectErrorStream(true).start();
    }
}
