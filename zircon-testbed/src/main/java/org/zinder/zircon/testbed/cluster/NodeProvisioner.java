package org.zinder.zircon.testbed.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.node.config.Addresses;
import org.zinder.zircon.node.config.DataDirectory;
import org.zinder.zircon.node.config.LockedDataDirectory;
import org.zinder.zircon.node.identity.Authority;
import org.zinder.zircon.node.identity.Invite;
import org.zinder.zircon.node.identity.PrivateFiles;

/** Prepares the files of a cluster and of its nodes. */
record NodeProvisioner(ClusterDirectory directory) {
    private static final int LOCAL_SEED_COUNT = 4;
    private static final int RUNNING_SEED_COUNT = 4;
    private static final int MAX_NETWORK_SEED_COUNT = 32;
    private static final int REPLICA_COUNT = 12;
    private static final int MIN_PORT = 1024;
    private static final int MAX_PORT = 65_535;
    private static final int WRITE_CONCURRENCY = 8;

    /** Returns the addresses for {@code count} nodes that follow {@code existingNodes}. */
    static List<InetSocketAddress> chooseAddresses(
            ClusterSettings settings, List<ClusterNode> existingNodes, int count, PortAllocator allocator)
            throws IOException {
        ClusterSettings.Host host = settings.host();
        if (host == null) {
            var assignedPorts = existingNodes.stream()
                    .map(node -> node.toSocketAddress().getPort())
                    .collect(Collectors.toSet());
            return allocator.allocatePorts(count, assignedPorts).stream()
                    .map(port -> new InetSocketAddress(
                            InetAddress.getLoopbackAddress().getHostAddress(), port))
                    .toList();
        }
        long firstPort = (long) host.firstPort() + existingNodes.size();
        if (firstPort < MIN_PORT || firstPort + count - 1 > MAX_PORT) {
            throw new IllegalArgumentException("--first-port " + host.firstPort() + " gives ports " + firstPort + " to "
                    + (firstPort + count - 1) + "; they must be between " + MIN_PORT + " and " + MAX_PORT);
        }
        return IntStream.range(0, count)
                .mapToObj(offset -> Addresses.parse(host.address() + ":" + (firstPort + offset)))
                .toList();
    }

    /** Creates a network whose seeds are the first of {@code addresses}, or copies the one of {@code settings}. */
    List<String> createNetwork(ClusterSettings settings, List<InetSocketAddress> addresses) throws IOException {
        Path networkDirectory = directory.getNetworkDirectory();
        ClusterSettings.Host host = settings.host();
        Authority authority;
        if (host == null) {
            authority = Authority.create(networkDirectory, addresses.subList(0, LOCAL_SEED_COUNT), REPLICA_COUNT);
        } else {
            authority = Authority.load(Path.of(host.networkDirectory()));
            PrivateFiles.createDirectories(networkDirectory);
            PrivateFiles.replace(
                    networkDirectory.resolve(Authority.KEY_FILE_NAME),
                    Files.readAllBytes(Path.of(host.networkDirectory(), Authority.KEY_FILE_NAME)));
        }
        Files.createDirectories(directory.getLogDirectory());
        Files.createDirectories(directory.getReportDirectory());
        return authority.getSeeds().stream().map(Addresses::format).toList();
    }

    /** Creates a data directory with an invite and a token for each address. The nodes have no process yet. */
    List<ClusterNode> createNodes(int firstIndex, List<InetSocketAddress> addresses)
            throws IOException, InterruptedException {
        List<Invite> invites =
                Authority.load(directory.getNetworkDirectory()).mintInvites(Role.PUBLISHER, addresses.size());
        Map<Integer, ClusterNode> nodes = new ConcurrentSkipListMap<>();
        Parallel.forEach(IntStream.range(0, addresses.size()).boxed().toList(), WRITE_CONCURRENCY, offset -> {
            DataDirectory data = new DataDirectory(directory.getDataDirectory(firstIndex + offset));
            PrivateFiles.createDirectories(data.path());
            invites.get(offset).write(data.getInviteFile());
            try (LockedDataDirectory locked = LockedDataDirectory.open(data.path(), null)) {
                nodes.put(offset, describeNode(firstIndex + offset, addresses.get(offset), locked.getApiToken()));
            }
        });
        return List.copyOf(nodes.values());
    }

    /** Adds running nodes to the seeds of {@code nodes}, which can then join after all original seeds have left. */
    void refreshSeeds(ClusterState state, List<ClusterNode> nodes) throws IOException, InterruptedException {
        List<ClusterNode> runningNodes = state.findRunningNodes();
        if (runningNodes.isEmpty()) {
            return;
        }
        Parallel.forEach(nodes, WRITE_CONCURRENCY, node -> {
            List<ClusterNode> candidates = new ArrayList<>(runningNodes);
            candidates.removeIf(candidate -> candidate.cutOff() != node.cutOff());
            Collections.shuffle(candidates);
            List<InetSocketAddress> seeds = Stream.concat(
                            candidates.stream().limit(RUNNING_SEED_COUNT).map(ClusterNode::listenAddress),
                            state.seeds().stream().limit(MAX_NETWORK_SEED_COUNT))
                    .map(Addresses::parseUnresolved)
                    .toList();
            Path inviteFile = node.toDataDirectory().getInviteFile();
            Invite.read(inviteFile).withSeeds(seeds).write(inviteFile);
        });
    }

    static void deleteChunks(ClusterNode node) throws IOException {
        ClusterDirectory.deleteRecursively(node.toDataDirectory().getChunkStorePath());
    }

    private ClusterNode describeNode(int index, InetSocketAddress address, String apiToken) {
        String apiUrl = "http://" + InetAddress.getLoopbackAddress().getHostAddress() + ":" + address.getPort();
        return new ClusterNode(
                index,
                0,
                directory.getDataDirectory(index).toString(),
                "",
                Addresses.format(address),
                apiUrl,
                apiToken,
                "",
                0,
                true,
                false);
    }
}
