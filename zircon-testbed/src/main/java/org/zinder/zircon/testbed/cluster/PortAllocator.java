package org.zinder.zircon.testbed.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses loopback ports so that clusters on one machine do not collide. A node uses one number for its UDP socket and
 * its HTTP API. Ports are taken in blocks, those in the ephemeral range last. A block is free only if all its ports are, so the
 * port of a crashed node stays reserved while another node of its block runs. Until the nodes have bound their ports,
 * this allocator listens on the block's first port, which no node uses.
 */
final class PortAllocator implements Closeable {
    private static final int FIRST_PORT = 10_240;
    private static final int END_PORT = 32_768;
    private static final int BLOCK_SIZE = 64;

    private final List<ServerSocket> reservations = new ArrayList<>();
    private final PortRange ephemeralRange;

    PortAllocator() throws IOException {
        this(PortRange.readEphemeralRange());
    }

    PortAllocator(PortRange ephemeralRange) {
        this.ephemeralRange = ephemeralRange;
    }

    /** Returns {@code count} free ports, and prefers the blocks of {@code assignedPorts}. */
    List<Integer> allocatePorts(int count, Set<Integer> assignedPorts) throws IOException {
        Set<Integer> ownBlocks =
                assignedPorts.stream().map(port -> port / BLOCK_SIZE).collect(Collectors.toSet());
        List<Integer> ports = new ArrayList<>();
        for (int block : ownBlocks) {
            listNodePorts(block).stream()
                    .filter(port -> !assignedPorts.contains(port) && isFree(port))
                    .forEach(ports::add);
        }
        for (int block : listCandidateBlocks()) {
            if (ports.size() < count && !ownBlocks.contains(block) && tryReserve(block)) {
                ports.addAll(listNodePorts(block));
            }
        }
        if (ports.size() < count) {
            throw new IOException("only " + ports.size() + " of " + count + " ports are free between " + FIRST_PORT
                    + " and " + END_PORT);
        }
        return ports.subList(0, count);
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket reservation : reservations) {
            reservation.close();
        }
    }

    private boolean tryReserve(int block) throws IOException {
        ServerSocket reservation;
        try {
            reservation = new ServerSocket(block * BLOCK_SIZE, 1, InetAddress.getLoopbackAddress());
        } catch (BindException reservedElsewhere) {
            return false;
        }
        if (listNodePorts(block).stream().allMatch(PortAllocator::isFree)) {
            return reservations.add(reservation);
        }
        reservation.close();
        return false;
    }

    /** An outgoing connection, such as a readiness probe, can take an ephemeral port before its node has started. */
    private List<Integer> listCandidateBlocks() {
        List<Integer> blocks = new ArrayList<>(IntStream.range(FIRST_PORT / BLOCK_SIZE, END_PORT / BLOCK_SIZE)
                .boxed()
                .toList());
        Collections.shuffle(blocks);
        blocks.sort(
                Comparator.comparing(block -> listNodePorts(block).stream().anyMatch(ephemeralRange::containsPort)));
        return blocks;
    }

    private static List<Integer> listNodePorts(int block) {
        return IntStream.range(block * BLOCK_SIZE + 1, (block + 1) * BLOCK_SIZE)
                .boxed()
                .toList();
    }

    private static boolean isFree(int port) {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var _ = new DatagramSocket(port, loopback);
                var _ = new ServerSocket(port, 1, loopback)) {
            return true;
        } catch (IOException inUse) {
            return false;
        }
    }
}
