package org.zinder.zircon.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.testbed.cluster.Cluster;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code --dir} mixin, which selects a cluster. */
final class ClusterOption {
    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    /** Checked here, since picocli would also demand a required option of {@code bench} from its subcommands. */
    @Option(names = "--dir", paramLabel = "DIR", description = "The cluster's directory. Required.")
    @Nullable
    Path directory;

    Path getDirectory() {
        if (directory == null) {
            throw new ParameterException(spec.commandLine(), "Missing required option: '--dir=DIR'");
        }
        return directory;
    }

    Cluster openCluster() {
        return new Cluster(getDirectory(), this::printProgress);
    }

    void printProgress(String line) {
        spec.commandLine().getErr().println(line);
    }
}
