package org.zinder.zircon.testbed.simulation.scenario;

import java.time.Duration;
import java.util.function.UnaryOperator;
import org.zinder.zircon.core.host.NodeSettings;
import org.zinder.zircon.testbed.impairment.NetworkProfile;
import org.zinder.zircon.testbed.load.ChurnModel;
import org.zinder.zircon.testbed.load.LoadMix;
import org.zinder.zircon.testbed.simulation.HostModel;

/**
 * The parameters of a run. All but {@code threadCount} determine its result.
 *
 * @param nodeCount the number of nodes online at the start
 * @param warmUp the time with churn but without load between the join of the nodes and the measurement
 * @param fetchesPerSecond the chunk fetches that all readers ask for, a crowd excluded
 * @param settingsOperator changes the settings of every node
 */
public record SimulationOptions(
        Scenario scenario,
        int nodeCount,
        Duration duration,
        Duration warmUp,
        long seed,
        NetworkProfile profile,
        ChurnModel churn,
        double fetchesPerSecond,
        UnaryOperator<NodeSettings> settingsOperator,
        LoadMix loadMix,
        StorageModel storage,
        HostModel hostModel,
        int threadCount) {
    /** The archive, the inserts, the crowd and the default load are in proportion to this size. */
    public static final int TARGET_NODE_COUNT = 40_000;

    private static final int MIN_NODE_COUNT = 16;
    private static final int MAX_NODE_COUNT = 1_000_000;
    private static final double PEAK_FETCHES_PER_SECOND = 4_000;
    private static final double MIN_DEFAULT_FETCHES_PER_SECOND = 40;
    private static final double MAX_FETCHES_PER_SECOND = 10_000_000;

    public SimulationOptions {
        if (nodeCount < MIN_NODE_COUNT || nodeCount > MAX_NODE_COUNT) {
            throw new IllegalArgumentException("the node count must be between " + MIN_NODE_COUNT + " and "
                    + MAX_NODE_COUNT + ", got " + nodeCount);
        }
        if (duration.toMinutes() < 1 || !duration.equals(Duration.ofMinutes(duration.toMinutes()))) {
            throw new IllegalArgumentException(
                    "the duration must be a positive whole number of minutes, got " + duration.toSeconds() + " s");
        }
        if (warmUp.isNegative()) {
            throw new IllegalArgumentException("the warm-up must not be negative, got " + warmUp.toSeconds() + " s");
        }
        if (!(fetchesPerSecond >= 0 && fetchesPerSecond <= MAX_FETCHES_PER_SECOND)) {
            throw new IllegalArgumentException(
                    "the load must be between 0 and 10000000 fetches a second, got " + fetchesPerSecond);
        }
    }

    /** The peak load, scaled to {@code nodeCount}. */
    public static double getDefaultFetchesPerSecond(int nodeCount) {
        return Math.max(MIN_DEFAULT_FETCHES_PER_SECOND, PEAK_FETCHES_PER_SECOND * nodeCount / TARGET_NODE_COUNT);
    }

    double getScale() {
        return (double) nodeCount / TARGET_NODE_COUNT;
    }
}
