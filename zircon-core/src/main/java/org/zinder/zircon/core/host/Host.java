package org.zinder.zircon.core.host;

import java.util.random.RandomGenerator;

/** The services that one node runs on. {@code random} is cryptographically strong on a real node. */
public record Host(
        Scheduler scheduler,
        RandomGenerator random,
        Transport transport,
        Cryptography cryptography,
        ChunkStore chunkStore,
        StateStore stateStore) {}
