package org.zinder.zircon.testbed.history;

import java.time.Duration;
import java.util.List;

/**
 * The parameters of one run.
 *
 * @param stepDuration how long a fault lasts, and how long the load continues after it
 * @param replicaCount the network's k
 * @param seed determines the content and the failing nodes, so each run on one cluster needs its own
 */
public record RunSettings(
        List<Scenario> scenarios,
        Duration stepDuration,
        Duration partitionDuration,
        double fetchesPerSecond,
        double insertsPerSecond,
        int replicaCount,
        long seed) {
    public RunSettings {
        if (!(fetchesPerSecond > 0 && insertsPerSecond > 0 && replicaCount > 0)) {
            throw new IllegalArgumentException(
                    "the fetch rate, the insert rate and the replica count must be positive");
        }
    }
}
