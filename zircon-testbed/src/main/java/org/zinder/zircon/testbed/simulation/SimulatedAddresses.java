package org.zinder.zircon.testbed.simulation;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;

/** Maps node indices to addresses in 10.0.0.0/8 and back. No socket is ever opened on them. */
final class SimulatedAddresses {
    private static final int FIRST_ADDRESS = 0x0A00_0001;

    private SimulatedAddresses() {}

    static InetSocketAddress createAddress(int nodeIndex) {
        byte[] octets = ByteBuffer.allocate(Integer.BYTES)
                .putInt(FIRST_ADDRESS + nodeIndex)
                .array();
        try {
            return new InetSocketAddress(InetAddress.getByAddress(octets), SimulatedNode.PORT);
        } catch (UnknownHostException e) {
            throw new IllegalStateException("4 octets are a valid address", e);
        }
    }

    /** The only node index that can have {@code address}. It is out of range for a foreign address. */
    static int getNodeIndex(InetSocketAddress address) {
        // A bulletin's seeds are unresolved.
        byte[] octets = address.isUnresolved()
                ? NetUtil.createByteArrayFromIpAddressString(address.getHostString())
                : address.getAddress().getAddress();
        return octets == null ? -1 : ByteBuffer.wrap(octets).getInt() - FIRST_ADDRESS;
    }
}
