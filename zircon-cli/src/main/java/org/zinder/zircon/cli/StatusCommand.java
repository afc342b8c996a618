package org.zinder.zircon.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.zinder.zircon.node.client.ZirconClient;
import org.zinder.zircon.node.runtime.StatusReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** {@code zircon status}. */
@Command(description = "Show the local node's state and explain its problems.")
final class StatusCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    @Mixin
    DataDirectoryOption dataDirectory = new DataDirectoryOption();

    @Option(names = "--json", description = "Print the JSON of GET /v1/status.")
    boolean printsJson;

    @Override
    public Integer call() throws IOException {
        StatusReport report = new ZirconClient(dataDirectory.requireEndpoint()).getStatus();
        PrintWriter output = spec.commandLine().getOut();
        if (printsJson) {
            output.println(JsonMapper.shared().writeValueAsString(report));
        } else {
            StatusText.formatLines(report).forEach(output::println);
        }
        return ExitCode.SUCCESS.getValue();
    }
}
