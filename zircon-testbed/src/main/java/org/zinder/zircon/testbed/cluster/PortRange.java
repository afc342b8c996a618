package org.zinder.zircon.testbed.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The ports from {@code firstPort} to {@code lastPort}, both included. */
record PortRange(int firstPort, int lastPort) {
    private static final Path LINUX_EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final PortRange IANA_EPHEMERAL_RANGE = new PortRange(49_152, 65_535);

    /** The ports that the kernel assigns to outgoing connections. Any of them may be taken at any time. */
    static PortRange readEphemeralRange() throws IOException {
        if (!Files.isReadable(LINUX_EPHEMERAL_RANGE_FILE)) {
            return IANA_EPHEMERAL_RANGE;
        }
        // Files.readString returns only the first byte of a sysctl file.
        String[] bounds =
                Files.readAllLines(LINUX_EPHEMERAL_RANGE_FILE).getFirst().split("\\s+", -1);
        return new PortRange(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[1]));
    }

    boolean containsPort(int port) {
        return port >= firstPort && port <= lastPort;
    }
}
