package org.zinder.zircon.testbed.cluster;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.zinder.zircon.node.config.Addresses;
import org.zinder.zircon.testbed.impairment.DatagramImpairment;
import org.zinder.zircon.testbed.impairment.NetworkProfile;
import org.zinder.zircon.testbed.impairment.NodeConditions;

/** The profile and the partition. A node's conditions follow from its address, so all hosts agree on them. */
public final class EmulatedNetwork {
    private final NetworkProfile profile;
    private final Set<InetSocketAddress> seeds;
    private volatile Set<InetSocketAddress> cutOffAddresses = Set.of();

    public EmulatedNetwork(ClusterState state) {
        profile = state.settings().profile();
        seeds = state.seeds().stream().map(Addresses::parse).collect(Collectors.toUnmodifiableSet());
    }

    void applyPartition(ClusterState state) {
        cutOffAddresses = state.nodes().stream()
                .filter(ClusterNode::cutOff)
                .map(ClusterNode::toSocketAddress)
                .collect(Collectors.toUnmodifiableSet());
    }

    NodeConditions getConditions(InetSocketAddress address) {
        long hostSeed = (long) Arrays.hashCode(address.getAddress().getAddress()) << Short.SIZE;
        NodeConditions conditions = profile.getNodeConditions(hostSeed, address.getPort());
        return seeds.contains(address) ? conditions.withoutNat() : conditions;
    }

    boolean areSeparated(InetSocketAddress first, InetSocketAddress second) {
        Set<InetSocketAddress> cutOff = cutOffAddresses;
        return !cutOff.isEmpty() && cutOff.contains(first) != cutOff.contains(second);
    }

    public DatagramImpairment createHandler(InetSocketAddress address, BooleanSupplier isDisconnected) {
        return new DatagramImpairment(
                profile,
                getConditions(address),
                this::getConditions,
                peer -> isDisconnected.getAsBoolean() || areSeparated(address, peer),
                ThreadLocalRandom.current().nextLong());
    }
}
