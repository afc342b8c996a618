package org.zinder.zircon.testbed.history;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The parameters of one run.
 *
 * @param stepDuration how long a fault lasts, and how long the load continues after it
 * @param replicaCount the network's k
 * @param seed determines the content and the failing nodes, so each run on one cluster needs its own
 * @param commandClientCount the concurrent users of the command
 * @param launcher the {@code zircon} program that they run
 */
public record RunSettings(
        List<Scenario> scenarios,
        Duration stepDuration,
        Duration partitionDuration,
        double fetchesPerSecond,
        double insertsPerSecond,
        int replicaCount,
        long seed,
        int commandClientCount,
        Path launcher) {
    public RunSettings {
        if (!(fetchesPerSecond > 0 && insertsPerSecond > 0 && replicaCount > 0)) {
            throw new IllegalArgumentException(
                    "the fetch rate, the insert rate and the replica count must be positive");
        }
    }
}
