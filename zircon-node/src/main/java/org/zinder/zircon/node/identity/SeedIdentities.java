package org.zinder.zircon.node.identity;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Seed;

/** The value of {@link InviteField#SEED_IDENTITIES}: for each identified seed, its index, color and node id. */
final class SeedIdentities {
    private static final int ENTRY_SIZE_BYTES = 2 + 2 * Long.BYTES;

    private SeedIdentities() {}

    static byte[] encode(List<Seed> seeds) {
        ByteBuffer buffer = ByteBuffer.allocate(seeds.size() * ENTRY_SIZE_BYTES);
        for (int index = 0; index < seeds.size(); index++) {
            if (seeds.get(index).identity() instanceof Seed.Identity(NodeId id, Color color)) {
                buffer.put((byte) index)
                        .put((byte) color.getIndex())
                        .putLong(id.location())
                        .putLong(id.suffix());
            }
        }
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    static List<Seed> decode(List<InetSocketAddress> addresses, byte[] field) {
        Seed[] seeds =
                addresses.stream().map(address -> new Seed(address, null)).toArray(Seed[]::new);
        for (ByteBuffer buffer = ByteBuffer.wrap(field); buffer.hasRemaining(); ) {
            int index = Byte.toUnsignedInt(buffer.get());
            Color color = Color.ALL.get(buffer.get());
            seeds[index] = new Seed(
                    addresses.get(index), new Seed.Identity(new NodeId(buffer.getLong(), buffer.getLong()), color));
        }
        return List.of(seeds);
    }
}
