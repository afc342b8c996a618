package org.zinder.zircon.testbed.cluster;

import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.NodeSettings;
import org.zinder.zircon.node.config.NodeConfig;
import org.zinder.zircon.testbed.impairment.NetworkProfile;

/**
 * The options of {@code cluster up}, which also apply to nodes that are added or restarted later.
 *
 * @param storageBytes the disk quota of each node
 * @param maxStorageBytes if not null, quotas are uniform between {@code storageBytes} and this value
 * @param uploadBytesPerSecond the upload limit of each node, or {@link NodeConfig#NO_UPLOAD_LIMIT}
 * @param joinsPerSecond the rate at which a command starts nodes
 * @param jvmOptions added to the options of each node process
 * @param host this host's part in a network of many hosts; null for a private network on loopback
 */
public record ClusterSettings(
        int nodeCount,
        int nodesPerProcess,
        NetworkProfile profile,
        long storageBytes,
        @Nullable Long maxStorageBytes,
        long pathCacheBytes,
        long uploadBytesPerSecond,
        double joinsPerSecond,
        List<String> jvmOptions,
        @Nullable Host host) {

    /** The smallest network that the protocol supports. */
    public static final int MIN_NETWORK_SIZE = 16;

    public static final int MAX_CLUSTER_SIZE = 10_000;
    public static final long DEFAULT_STORAGE_BYTES = 5_000_000_000L;
    public static final double DEFAULT_JOINS_PER_SECOND = 20;

    /**
     * Where this host takes part in a network of many hosts.
     *
     * @param networkDirectory the output of {@code network init}, of which every host has a copy
     * @param address the name or IP address at which other hosts reach this one
     * @param firstPort node {@code index} uses port {@code firstPort + index}
     */
    public record Host(String networkDirectory, String address, int firstPort) {}

    public ClusterSettings {
        int minNodeCount = host == null ? MIN_NETWORK_SIZE : 1;
        if (nodeCount < minNodeCount || nodeCount > MAX_CLUSTER_SIZE) {
            throw new IllegalArgumentException(
                    "--nodes must be between " + minNodeCount + " and " + MAX_CLUSTER_SIZE + ", got " + nodeCount);
        }
        if (nodesPerProcess < 1) {
            throw new IllegalArgumentException("--nodes-per-process must be at least 1, got " + nodesPerProcess);
        }
        if (!(joinsPerSecond > 0)) {
            throw new IllegalArgumentException("--join-rate must be positive, got " + joinsPerSecond);
        }
        if (Math.max(pathCacheBytes, uploadBytesPerSecond) > Integer.MAX_VALUE) {
            throw new IllegalArgumentException("--path-cache must be at most 2GB, and --upload-limit at most 2GB/s");
        }
        if (maxStorageBytes != null && maxStorageBytes <= storageBytes) {
            throw new IllegalArgumentException(
                    "--max-storage must exceed --storage of " + storageBytes + " bytes, got " + maxStorageBytes);
        }
        jvmOptions = List.copyOf(jvmOptions);
    }

    /** The quota follows from the address, so a node keeps it across restarts. */
    public long getQuotaBytes(String listenAddress) {
        return maxStorageBytes == null
                ? storageBytes
                : new SplittableRandom(listenAddress.hashCode()).nextLong(storageBytes, maxStorageBytes);
    }

    /** A private network on loopback, with the default of every other option. */
    public static ClusterSettings createLocal(int nodeCount, int nodesPerProcess, NetworkProfile profile) {
        return new ClusterSettings(
                nodeCount,
                nodesPerProcess,
                profile,
                DEFAULT_STORAGE_BYTES,
                null,
                NodeSettings.DEFAULT_PATH_CACHE_BYTES,
                NodeConfig.NO_UPLOAD_LIMIT,
                DEFAULT_JOINS_PER_SECOND,
                List.of(),
                null);
    }

    public ClusterSettings withJvmOptions(List<String> options) {
        return new ClusterSettings(
                nodeCount,
                nodesPerProcess,
                profile,
                storageBytes,
                maxStorageBytes,
                pathCacheBytes,
                uploadBytesPerSecond,
                joinsPerSecond,
                options,
                host);
    }

    /** The cheapest cluster: 16 nodes in one process, without impairment. */
    public static ClusterSettings createMinimal() {
        return createLocal(MIN_NETWORK_SIZE, MIN_NETWORK_SIZE, NetworkProfile.LOOPBACK);
    }
}
