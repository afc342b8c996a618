package org.zinder.zircon.node.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.zinder.zircon.core.model.Color;

/**
 * The public settings of a network.
 *
 * @param seeds the nodes through which a member joins; kept unresolved, so that a host name stays a host name
 * @param replicaCount k, the number of durable copies of each chunk
 */
record NetworkParameters(List<InetSocketAddress> seeds, int replicaCount) {
    static final int MAX_SEED_COUNT = 64;
    static final int MAX_HOST_BYTES = 255;
    static final int MAX_REPLICA_COUNT = 12;

    NetworkParameters {
        if (replicaCount < Color.COUNT || replicaCount > MAX_REPLICA_COUNT || replicaCount % Color.COUNT != 0) {
            throw new InvalidIdentityException("the replica count must be 4, 8 or 12, got " + replicaCount);
        }
        seeds = seeds.stream().map(NetworkParameters::normalizeSeed).distinct().toList();
        if (seeds.isEmpty() || seeds.size() > MAX_SEED_COUNT) {
            throw new InvalidIdentityException(
                    "a network needs 1 to " + MAX_SEED_COUNT + " seeds, got " + seeds.size());
        }
    }

    static NetworkParameters read(ByteBuffer buffer) {
        int replicaCount = Byte.toUnsignedInt(buffer.get());
        int seedCount = Byte.toUnsignedInt(buffer.get());
        List<InetSocketAddress> seeds = new ArrayList<>();
        for (int index = 0; index < seedCount; index++) {
            String host = new String(Fields.readLengthPrefixed(buffer), UTF_8);
            seeds.add(InetSocketAddress.createUnresolved(host, Short.toUnsignedInt(buffer.getShort())));
        }
        return new NetworkParameters(seeds, replicaCount);
    }

    void write(ByteBuffer buffer) {
        buffer.put((byte) replicaCount).put((byte) seeds.size());
        for (InetSocketAddress seed : seeds) {
            Fields.writeLengthPrefixed(buffer, seed.getHostString().getBytes(UTF_8));
            buffer.putShort((short) seed.getPort());
        }
    }

    byte[] encode() {
        ByteBuffer buffer = ByteBuffer.allocate(2 + seeds.size() * (MAX_HOST_BYTES + 2 * Short.BYTES));
        write(buffer);
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    private static InetSocketAddress normalizeSeed(InetSocketAddress seed) {
        String host = seed.getHostString();
        int hostBytes = host.getBytes(UTF_8).length;
        if (hostBytes == 0 || hostBytes > MAX_HOST_BYTES) {
            throw new InvalidIdentityException(
                    "a seed's host must have 1 to " + MAX_HOST_BYTES + " bytes, got " + hostBytes);
        }
        if (seed.getPort() == 0) {
            throw new InvalidIdentityException("the port of seed " + host + " must be between 1 and 65535, got 0");
        }
        return InetSocketAddress.createUnresolved(host, seed.getPort());
    }
}
