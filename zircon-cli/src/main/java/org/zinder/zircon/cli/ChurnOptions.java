package org.zinder.zircon.cli;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.testbed.cluster.Churn;
import org.zinder.zircon.testbed.load.ChurnModel;
import picocli.CommandLine.Option;

/** The options that {@code cluster churn} and {@code bench} share. */
final class ChurnOptions {
    @Option(
            names = "--churn",
            paramLabel = "MODEL",
            description = "Crash random nodes. returning: 90%% come back with their disk. permanent: all are replaced.")
    @Nullable
    ChurnModel model;

    @Option(
            names = "--churn-rate",
            paramLabel = "PERCENT",
            description = "Share of the nodes that crash each hour. Default: ${DEFAULT-VALUE}.")
    double percentPerHour = ChurnModel.DEPARTURE_PERCENT_PER_HOUR;

    @Option(
            names = "--downtime",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "Mean time until a crashed node returns or is replaced. Default: 5m.")
    Duration meanDowntime = Duration.ofMinutes(5);

    Optional<Churn> findChurn() {
        return Optional.ofNullable(model).map(this::createChurn);
    }

    Churn createChurn(ChurnModel churnModel) {
        return new Churn(churnModel, percentPerHour, meanDowntime);
    }
}
